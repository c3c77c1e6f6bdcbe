# Node never failed over past a company whose name server was silent

- **Found by** an independent model tester of unusual networks.
- **How it showed.** Three subscribers had no result in 120 s, while `watch` was served again in 1.3 s.
- **Cause.** Each dial began a lookup that blocked for 10 s. Node runs two at a time, so a good name waited behind ever more silent ones.
- **Fix.** A name has one lookup at a time. If that takes over 100 ms, the name's last answer is used, or else DNS is asked directly, which needs no thread.
- **Test.** js/test/names.test.js.
- **Cost.** While the system's lookups are slow, a name that is new can resolve without the hosts file.

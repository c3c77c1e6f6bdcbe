# `status --quick` failed for a relay behind a web server

- **Found by** an independent model tester of the whole system.
- **How it showed.** It said "frame too long" of a healthy relay.
- **Cause.** Only the call to the archive tried WebSocket too.
- **Fix.** One function makes every call as a stranger, and tries both ways. That also hands such a relay a new list.
- **Test.** `status_reaches_a_listed_relay_behind_nginx`.
- **Cost.** None.

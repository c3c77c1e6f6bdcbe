# A trap in JavaScript's `verify` ended every client

- **Found by** an independent model tester of the clients and connectors.
- **How it showed.** After a recording had used up the memory, the running client failed, and so did every new one.
- **Cause.** All shared one instance, and a trap outside a client did not count as damage.
- **Fix.** `verify` has an instance of its own, and any trap has the shared one replaced.
- **Test.** "a recording is checked in an instance that no client shares" in js/test/resume.test.js.
- **Cost.** None.

# Nothing showed that history was not being synced

**Found by** an independent model tester of the operator's tools.

**Cause.** A sync was timed only once it had returned.

**Fix.** The store notes when a sync begins. Members and relays warn once it has lasted 10 s, which fails `status`.

**Test.** `slow_disks::a_sync_of_history_that_never_returns_is_warned_of` in the exchange's suite.

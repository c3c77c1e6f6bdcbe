# A restore did not ask an own relay that was added after `init`

**Found by** an independent model tester of the operator's tools. That relay ran and had every trade, and the epochs were signed twice.

**Cause.** Members knew the operator's relays only from `node.toml`, and no page said to add one there.

**Fix.** A member also hears, and fetches from, each relay that has called it with the operator's own credentials since it started. The manual says to add it to `node.toml`.

**Test.** `doubts::an_own_relay_that_no_node_file_names_is_heard`.

**Left.** One that is in no `node.toml` and is silent at the restore is not waited for, as in stale-relay-ends-hearing.md. Remembering it would need a way to forget it.

# An honest relay was `rejected` when a datagram and its repair were damaged and TCP was blocked

- **Found by** the simulator, and then left in the manual as a known issue.
- **How it showed.** With 30% of datagrams damaged on the path, subscribers that could not connect reported the relay as a liar, and shunned it for 30 s.
- **Cause.** Two bad trains counted as proof of a lie unless a connection cleared the relay. But the path can cause both the damage and the silence.
- **Fix.** Only what comes on a stream blames a relay. One whose trains fail and that takes no connection is left, and the failures are counted as `unverified`.
- **Test.** `nor_if_the_repairs_are_damaged_too` in sim/tests/subscriber/exits.rs, which was expected to fail. The test after it demanded a `rejected` event for a liar that takes no connection. That run looks just like this one, so it now demands the count, and no blame.
- **Cost.** A liar that takes no connection is never `rejected` or shunned. Nothing false of it is accepted, and it is left as soon as before.

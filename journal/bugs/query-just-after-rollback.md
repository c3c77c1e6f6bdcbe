# A query that started just after a rollback was answered from the lost history

**Found by** the model that built [the wait for a nonce](../queries-first-learn-the-present.md), which knew of the gap.

**Cause.** A query took updates that were signed up to 42 epochs before its nonce's answer, so that relays can use costly proofs again. The answer did not say whether the exchange had stopped in that time.

**Fix.** For those 42 epochs after a stint has resumed, the leader pairs each root of nonces with a marker of that epoch. So every path has the marker as a sibling, and the verifier takes no earlier signature for a new query.
A verified update of the new stint has the same effect. Relays and older subscribers see only a longer path. A relay can add a false marker, which counts only up to the nonce's own epoch.

**Tests.** `verifier::nor_from_one_that_was_lost_a_moment_ago` in the core's suite, which failed before, and `nonces::every_time_proof_shows_a_recent_stop` in the exchange's.

**Options that were rejected.** Answering no nonce for 4 s after a stop delays every new subscriber after each restart. Allowing no leeway makes joiners wait for costly proofs to be made again.

**What stays.** A client that is already running asks for no new nonce if it has verified a head of the last 2 s. If that head was lost since, a new query can take what its running queries would also take as fresh.

**Cost.** 33 bytes in each time proof of those epochs, which hold 2,048 roots in place of 4,096.

# After a stop, new queries left an honest relay that used a proof again

**Found by** an independent model tester of [the marker](query-just-after-rollback.md), which caused it. After a pause of the members, a popular query of the past took up to 3.6 s in place of 0.1 s.
A stranger could do the same to others with no pause, by sending markers as its nonces.

**Cause.** The query took no signature of an epoch before the exchange resumed, and the relay kept handing out a costly proof from the catch-up. A relay also batched any nonce, which then became a sibling in its neighbour's path.

**Fix.** A relay uses no proof again from before the epoch at which the exchange resumed, once it has that epoch. It replaces a nonce that looks like a marker.

**Tests.** `verifier::so_a_relay_uses_no_proof_again_from_within_a_stop` in the core's suite, and `no_caller_can_put_a_marker_into_the_paths_of_others` in the feed's `nonces.rs`.

**Cost.** Each costly proof is made once more after a stop. A relay of 0.4.0 can still cause the delay.

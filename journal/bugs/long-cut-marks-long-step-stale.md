# Open: a cut of four minutes marks a longer step stale

- **Found by** an independent model tester of the clients.
- **How it showed.** After a cut of 245 s, four subscribers of an hourly query were all told `stale`, although no result was due. Nothing ends that before the next result. Cuts of 15 and 40 s passed.
- **Cause.** A nonce's bound says when to expect results for only 240 s. After that the subscriber no longer claims to know that none is due.
- **Fix.** None was built. Without the cap, a subscriber whose clocks had all paused would learn of a missing result up to a whole step late, in place of four minutes. The allowance for drift also covers only that time, and the same timer paces failover.
  The other way is to withdraw `stale` once a nonce is answered, which needs a new event in every client.
- **Test.** `known_issue_a_long_step_is_not_stale_after_four_minutes_without_a_nonce` in `crates/core/tests/proofs/freshness.rs` is expected to fail.

# A relay could pad true proofs, and fill a recorder's disk

- **Found by** an independent model tester of lying relays.
- **How it showed.** A relay put 2 MB of made-up stamps before each proof. Ten seconds of `SELECT count` made a recording of 200 MB, with no event.
- **Cause.** A proof could start with any number of stamps, and those that were not needed were never checked.
- **Fix.** Every stamp must be that of the stint before, starting from the signed one. So a proof holds at most the feed's true stints.
- **Test.** `stamps_that_the_signed_stint_does_not_follow_are_no_padding` in core/tests/proofs/lies.rs.
- **What failed.** Refusing all stamps that were not asked for would fail true recordings, which do not hold the asking. The first fix also failed stored recordings that held padding, so now only live updates are checked for it. `made_up_stamps_before_a_recorded_proof_spoil_nothing` in core/tests/proofs/recordings.rs shows that.
- **Cost.** None.

# `serve` ended a download that it had cut as if it were whole

- **Found by** an independent model tester of suspected faults.
- **How it showed.** A slow reader for whom no replay was free got 1 of 20 parts, and `curl` exited with 0.
- **Cause.** A reader returned the same value for the end and for a lack of room.
- **Fix.** A lack of room is an error, and the closing chunk is not sent.
- **Test.** `a_slow_reader_for_whom_no_replay_is_free_sees_a_cut` in cli/tests/commands/serve/cuts.rs.
- **Cost.** None.

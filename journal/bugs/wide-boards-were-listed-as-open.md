# Two bugs of very wide boards no longer showed

- **Found by** the project's own list of known issues.
- **How they showed.** A board was refused part-way if one step passed a frame. A rollback between the pieces of a first window could get an honest relay `rejected`.
- **Cause.** A cursor cannot go back, and names no history. The first bug's test had no subscriber, and the second had no test.
- **Fix.** None was needed. A refused query [starts over](../starting-over.md), and a subscriber that drops its window excuses the proof that made it do so.
- **Test.** `a_step_that_passes_a_frame_is_served_if_the_windows_overlap_by_as_much` and `a_rollback_between_the_pieces_of_a_first_window_blames_no_relay` in core/tests/proofs/eras.rs, with a whole subscriber.
- **Cost.** Each such result waits for refusals and a first window. The piece after a rollback still fails to verify, though nobody is blamed.

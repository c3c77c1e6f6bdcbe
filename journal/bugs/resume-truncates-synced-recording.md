# One flipped bit made a resume cut off synced proofs

- **Found by** an independent model tester of the clients.
- **How it showed.** A frame's length pointed past the file's end, and the next run silently removed twenty later proofs.
- **Cause.** An unfinished frame counted as a torn end, wherever it began.
- **Fix.** With a cursor, a frame that begins before the synced length is never torn. Without one, it is not torn if a later run's header follows it or whole frames run from a later delivery to the file's end.
- **Test.** `a_length_that_points_past_the_end_is_damage_and_no_torn_end` in client/tests/record_file.rs.
- **What failed.** Asking that the file's very last frame be a delivery. An independent model tester of the fix found that a clean close can end with a proof.
- **Cost.** One sync when a recording is opened. With `--after` alone, a flipped length and a torn end in the same run still look like one torn frame. The results that are cut off are then recorded again.

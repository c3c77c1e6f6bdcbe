# A long board of many thinly traded symbols was refused

- **Found by** an independent model tester of proofs: 30,000 symbols, of which 17,000 trade each second.
- **Cause.** Each era in the window lists its symbols again, and an update by tables could not be cut. Eras are signed.
- **Fix.** A first window that passes a frame comes in pieces of 2 MiB or more, each of which ends with an era. The cursor names that edge, so any relay can carry on. A step that passes a frame starts a new first window.
  One that fits still comes whole, so 0.2.0 takes all that it took before.
- **A piece's rules.** A subscriber is patient with a first window. So a piece must end with a page and a table of over 16,384 rows, and be signed once its result is due. Otherwise any relay could draw out any board.
- **Also fixed.** A move that lacked a file was refused for good if the renewal in its place passed a frame. It now waits for the file. And a proof left no room in its frame for its paths.
- **Measured.** On real processes, 182 MB of tables gave their result in 2 s, and in 3 s with the relay killed on the way. The recording verified.
- **Not taken.** Leaving out names that the subscriber has would gain only a constant. Lanes take 1 to 2 kB a symbol in every piece.
- **Still open.** A cursor never goes back, so a new first window's first piece must reach past the last result. If the step and the rest of the window both pass a frame, the second result is refused.
  A move in pieces would cure that, but a subscriber keeps the moves of up to 600 steps, which would then be gigabytes.
- **Suspected, and not so.** History that expires between two pieces gives the result, or at once the refusal that history is gone. The subscriber carries on from its pieces at a relay that keeps more.
- **Test.** `core/tests/proofs/eras.rs`, where `a_step_that_passes_a_frame_is_served_if_the_windows_overlap_by_as_much` expects that failure.
- **Cost.** Such a first result takes about 8 bytes and a name for each symbol and era, outside the byte budget. A subscriber of 0.2.0 rejects the pieces, where it got no result before.

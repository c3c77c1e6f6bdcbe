# A power cut left a gap in a recording for good

- **Found by** an independent tester of the clients, a model.
- **How it showed.** 80 printed results had no proof.
- **Cause.** The recording was synced only at a clean end.
- **Fix.** `CursorFile` syncs it before each sync of its own, and notes its length and the places. The system may still write the cursor or the output first. So
  a resume reads the recording's outline, cuts off zeros, and goes back to those places if results are missing. An output file is cut to match. Python's
  `place()` syncs it too.
- **Test.** `a_recording_has_no_gap_after_losing_what_was_not_synced` in `crates/cli/tests/commands/outputs.rs`.
- **What did not work.** Syncing before each result would hold a subscriber to a few hundred results a second. The first fix took a recording that had lost all
  but its header for a new file.
- **Cost.** A sync of the recording each second, and at each `place()`. A new optional field in the cursor, `proven`. For a reader that passes `--after`, see
  [the later fix](after-passes-recording.md).

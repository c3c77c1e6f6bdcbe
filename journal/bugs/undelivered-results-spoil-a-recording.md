# Partly open: a rollback of results that were recorded and never delivered spoilt a recording

- **Found by** an independent model tester of the clients.
- **How it showed.** `watch --cursor --record --exec` was stopped while results waited for the command, and a rollback lost only those. `verify` then gave both versions of them with no `rewritten`, and failed.
- **Cause.** A result was recorded when it came, and its history reached the cursor only when its batch started. So the next run had nothing to be told of.
- **Fix.** A batch is recorded when it starts, just after the cursor has noted its history. Results that still wait at a stop are never recorded, and with a cursor nor are those that `ON CHANGE` has held back since its last event.
  A second tester showed that another query's results record those too. So with a file and a recording, the cursor now passes every unchanged result.
- **Test.** `results_that_still_wait_for_a_command_are_not_recorded` and the next in `crates/cli/tests/commands/rewrites.rs`. Both failed without the fix, as did `the_cursor_passes_every_result_of_a_quiet_query_that_another_has_had_recorded` in `outputs.rs`.
- **What failed.** Leaving the held-back results out at every stop brought [an older bug](quiet-recording-ends-early.md) back, as its test showed. Taking the proofs only when the batch starts took held-back ones too.
- **Left.** A pipe's reader can resume with `--after` from before the recording's end, and so can any client that is killed between a result's proof and its cursor. Unless results go to a file, another query's event or Python's `close` also records results that `ON CHANGE` has held back. Both versions are ones that the exchange signed.
  The next run would have to verify the recording to learn its last result's history. Asking without that history would record a false `rewritten` after ordinary stops.
  `known_issue_a_recording_holds_although_its_reader_resumes_from_before_a_rollback_that_it_had_passed` in the same file is expected to fail.
- **Cost.** The proofs of waiting results stay in memory with them. With a cursor, a quiet query's last 10 s before a stop are recorded only by the next run.

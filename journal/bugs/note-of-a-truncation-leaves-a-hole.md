# With `> out 2>&1`, each `copytruncate` left a hole of zeros

- **Found by** an independent model tester of the clients.
- **How it showed.** The new file began with as many zeros as the old one had bytes. No result was lost.
- **Cause.** The note of the truncation was written before the shared position had been moved back.
- **Fix.** It is written after that.
- **Test.** `its_note_of_that_leaves_no_hole_in_a_file_that_has_standard_error_too` in `crates/cli/tests/commands/outputs.rs`, which failed without the fix.
- **Cost.** None.

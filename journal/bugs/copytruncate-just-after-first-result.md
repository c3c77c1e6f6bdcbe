# A `copytruncate` just after a run's first result printed it twice

- **Found by** an independent model tester of the fixes to `watch`, in 2 of about 800 rotations at random times.
- **Cause.** Until the first result is marked, the mark has no bytes, and every file matches it. So the emptied file passed for the marked one.
- **Fix.** For such a mark, a file in the folder that has a first result of the run that the output no longer has is the copy.
- **Test.** `a_copy_is_found_although_the_last_mark_is_from_before_the_first_result` in `crates/cli/tests/commands/outputs.rs`, which failed without the fix.
- **What failed.** Looking only for the run's id took the cursor for the copy, since that has the id too. The first test missed this, and the tester's script showed it. Comparing the two files' first bytes took a log that follows the output for a copy, as an independent model reader saw.
- **What stays.** If that copy is compressed or moved away before `watch` looks, the file looks like one that a power cut has emptied, and the result comes again.

# `copytruncate` lost results

- **Found by** an independent model tester of the known issues.
- **How it showed.** After 60 rotations, 2 to 4 results were in no file, and nothing said so.
- **Cause.** What is written between the copy and the truncation is gone, and the cursor had passed it.
- **First fix.** Before and after each print, `watch` checks that the file has only grown, and otherwise stopped. The results stayed lost unless the user looked up an `--after`.
- **Fix.** A truncation is treated as a crash, within the same process. The longest file in the folder that has the cursor's mark is the copy, and the run goes on after its last whole result. The mark [must end with the run's random id](copytruncate-takes-an-older-copy.md). A copy can end before the last mark, so the cursor also keeps one that is two to four minutes old. A result that slipped into the emptied file is removed.
- **Test.** `a_run_goes_on_from_the_copy_that_copytruncate_made` and the next, and `a_run_stops_when_its_file_is_truncated` for no copy, in cli/tests/commands/outputs.rs.
- **Not taken.** Reading the copy from the run's start, which can be a day of results.
- **Cost.** A few small reads for each event, and the cursor's file holds its places once more. Earlier releases ignore that field.

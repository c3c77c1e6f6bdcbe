# `watch` went on after its file was truncated

- **Found by** an independent model tester of the known issues.
- **How it showed.** After 60 rotations, 2 to 4 results were in no file, and nothing said so.
- **Cause.** Only the removal of the file was noticed.
- **Fix.** Before and after each print, `watch` checks that the file has only grown. Otherwise it stops, and the next run needs `--after`.
- **Test.** `a_run_stops_when_its_file_is_truncated` in cli/tests/commands/outputs.rs.
- **Cost.** A few small reads for each event.

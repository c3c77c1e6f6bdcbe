# After a kill, `watch --cursor` deleted another job's result, or skipped its own

- **Found by** an independent model tester of the clients' fixes.
- **How it showed.** Two jobs appended to one file in turn. Plain, the restart cut out the other's result as torn, which was new. With `--json` it took that result for its own.
- **Cause.** Any last result with an unknown checksum counted as torn, and a job that had come and gone left no sign.
- **Fix.** Only the result that the cursor had begun to print can be torn. Each `watch` leaves the name of its cursor in an extended attribute of its output, and a restart that finds another name believes its cursor.
- **Test.** `nor_if_that_program_came_after_the_kill_and_has_gone` in cli/tests/commands/outputs.rs, which was an expected failure.
- **Left.** A file system without such attributes. For results that come through a pipe, see [the later fix](piped-results-pass-for-own.md).
- **Cost.** One sync of the output at a start. After a cursor is moved, its output counts as shared.

# `watch --cursor` took another program's lines for its own

- **Found by** an independent tester of the clients, a model.
- **How it showed.** After a kill it skipped 50 results, since a second `watch` appended to the same log.
- **Cause.** A line was known only by its query's number and its epoch, and overruled the cursor.
- **Fix.** The output overrules the cursor only while nothing shows another writer: a result that was not due, one more than was printed between two marks, or
  the lock that a `watch` with no cursor holds. Otherwise the cursor decides, and the one result in doubt is known by a checksum that is noted before it is
  printed.
- **Test.** The first two in `crates/cli/tests/commands/outputs.rs`. For a program that comes and goes after the kill, see [the later find](job-after-kill-loses-result.md).
- **What did not work.** Refusing every other writer would break shared logs, and miss those that come while `watch` is down. The boot id would tell a kill from
  a power cut, but not from a disk that fails alone. Fetching the results again to compare them would make every restart wait for history that may be gone.
- **Cost.** One small write and a hash for each result. In a shared file a power cut can repeat the last second's results.

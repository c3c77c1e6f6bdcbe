# `watch --cursor | reader` skipped what was still in the pipe

- **Found by** an independent model tester of the connectors.
- **How it showed.** Ctrl-C on a pipeline with a slow reader lost 29 results.
- **Cause.** The cursor passed a result once it was written.
- **Fix.** It passes a result once the pipe is empty again, and only then is the next written, so the reader's own buffer holds no more than one. A reader that leaves first gets the last one that it read again.
- **Test.** `a_slow_reader_that_dies_misses_no_result` and `a_parent_that_reads_only_once_the_count_is_reached_is_not_waited_for` in cli/tests/commands/resume.rs. The second guards against a hang that the fix would have brought.
- **Rejected.** Counting unread bytes alone misses the 8 KiB that a reader buffers. Passing a result only when the next is read would repeat two after a kill. A pipe of one page would wake the writer, but mix up long results of several writers.
- **After review.** An independent model tester of the fix hung a run with `--count` by reading one line and then waiting for its end. Letting any pause of 5 s end the waiting cured that, and was undone: a kill would then skip the results of any slow reader of such a run. The hang is an expected failure. A reader that reads nothing in its first 5 s still has that risk. Writing on while the cursor stays behind, until the run ends, may cure both, and was not tried.
- **Left.** `head -n 1` gets the same result each time, since it looks like a reader that has failed on it. That is an expected failure. A reader that is stopped together with `watch` can lose the result that it has read. No file of the writer can know whether it was stored.
- **Cost.** About 28,000 results a second into a pipe, against 110,000. A reader that polls now and then gets one result each time.

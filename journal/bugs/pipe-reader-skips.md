# `watch --cursor | reader` skipped what was still in the pipe

- **Found by** an independent model tester of the connectors.
- **How it showed.** Ctrl-C on a pipeline with a slow reader lost 29 results.
- **Cause.** The cursor passed a result once it was written.
- **Fix.** It passes a result once the pipe is empty again, and only then is the next written, so the reader's own buffer holds no more than one. A reader that leaves first gets the last one that it read again.
- **Test.** `a_slow_reader_that_dies_misses_no_result` in cli/tests/commands/resume.rs.
- **Rejected.** Counting unread bytes alone misses the 8 KiB that a reader buffers. Passing a result only when the next is read would repeat two after a kill. A pipe of one page would wake the writer, but mix up long results of several writers.
- **Cost.** About 28,000 results a second into a pipe, against 110,000. A reader that polls now and then gets one result each time.

## A reader that waits for the end

An independent model tester of that fix hung a run by reading one line and then waiting for its exit. An exception for readers that had read nothing in 5 s passed their results unread, so a kill skipped them.

- **Cause.** When `watch` exits, a parent that is about to read looks just like one that is about to be killed. Whatever cursor it leaves is wrong for one of them. So the cursor must be written later.
- **Fix.** No timer moves the cursor. After 5 s, later results wait in memory, and a run that ends leaves them and the cursor to a second process, which hands them out by the same rule. The reader sees the pipe end only once the cursor is saved. If that process is killed, results repeat.
- **Found on the way.** Ctrl-C on a pipeline lost the result in hand if nothing was unread, as on a live feed. At a signal, `watch` now waits a second to see whether the reader leaves.
- **Tests.** `a_parent_that_awaits_the_end_is_not_waited_for_and_misses_nothing`, and the tests of a paused reader and of a signal beside it. The first replaces the expected failure and the test of a parent that read nothing, and has both as cases.
- **Rejected.** Letting any pause of 5 s pass the results was built and undone, since it skipped a slow reader's. Leaving the cursor at what was read, with no second process, gives a parent that waits and then reads the same results for ever. Writing all results at once lets a slow reader buffer them, and lose them at a kill.
- **Cost.** A stop by signal takes a second longer beside a pipe. A parent that closes the pipe when the process exits, as Java's does, must read first.

## A pipe that is a socket

An independent model tester of subscribers lost 47 results to a Node parent, whose pipes are Unix sockets. Only a FIFO counted as a pipe. A socket's queue is now followed in the same way
(`nor_does_one_whose_pipe_is_a_socket`). That tester also met the two skips above: a long first result used up the 5 s, and a signal after the reader had left lost its result.

## Left

`head -n 1` reads one result and closes the pipe. So does a reader that fails on that result, and the pipe shows no difference. Passing it would lose one result at each restart of a failing reader, so it comes again. That is an expected failure, and `--count` avoids it.

If both are killed outright, the reader can lose the result that it has read. No file of the writer can know whether it was stored.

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

- **Cause.** When `watch` exits, a parent that is about to read looks just like one that is about to be killed. Whatever cursor it leaves is wrong for one of them.
- **Fix.** For a reader that has read nothing in 5 s, results still go ahead, but the cursor passes them only when they are read or the run ends by itself. Reading one byte ends that exception: before, a long first
  result used up the 5 s. Fixed intervals have it too, since their parents hung.
- **Found on the way.** Ctrl-C on a pipeline lost the result in hand if nothing was unread, as on a live feed. At a signal, `watch` now waits a second to see whether the reader leaves.
- **Tests.** `a_reader_that_has_read_nothing_and_leaves_before_the_end_misses_nothing`, the two of parents beside it, and that of a signal.
- **Built and undone.** A second process that outlived `watch` and handed out the rest. It ended both the skip and the hang, but another independent model tester showed what it broke with no fault at all. Its results
  landed after the output of later commands, so that one symbol's counts stood under another's heading. It held the cursor against the next run. And in a container it died with `watch`, which had exited with 0 after
  one result of five. Letting any pause of 5 s pass the results was undone too, since it skipped a slow reader's.
- **Rejected.** Leaving the cursor at what was read gives a parent that waits and then reads the same results for ever. A pipe in packet mode would give one result a read, but drops what a small read leaves.
- **Cost.** A stop by signal takes a second longer beside a pipe, and repeats a result that stays unread for that second.

## A pipe that is a socket

An independent model tester of subscribers lost 47 results to a Node parent, whose pipes are Unix sockets. Only a FIFO counted as a pipe. A socket's queue is now followed in the same way
(`nor_does_one_whose_pipe_is_a_socket`). That tester also met the two skips above: a long first result used up the 5 s, and a signal after the reader had left lost its result.

## Left

`head -n 1` reads one result and closes the pipe. So does a reader that fails on that result, and the pipe shows no difference. Passing it would lose one result at each restart of a failing reader, so it comes again. That is an expected failure, and `--count` avoids it.

A reader that has read nothing, and leaves after the run has ended, skips its results as in 0.2.0. A parent that begins to read and then waits for the end hangs. Each has an expected failure.

The reader can lose the result that it has read if both are killed outright, as by a terminal's hang-up, or if it is interrupted and keeps the pipe open. No file of the writer can know whether it was stored.

## A FIFO's next reader

The same tester got `#torn` as the first line of every later run, after one reader had left during a result of over 1 MiB. The note of a torn line stayed, although that line had gone with its reader.
A write that fails for a closed pipe now clears it. The test of long results has the case.

## What the last fix costs

A further independent model tester ended about 500 runs at random, with no gap. It found three costs against 0.2.0, which are open and have no test.

- A counted run that is stopped while its reader has read nothing repeats every result, since the cursor passes none. A job that stops each run before it reads never advances.
- A parent that waits before it reads loses 5 s a run.
- `watch` waits for an empty pipe, and not for its own bytes, so a busier writer into the same pipe holds it up.

Untried: telling a parent that holds the pipe's reading end from any other reader, and writing to it at once.

# `watch --cursor | reader` skipped what was still in the pipe

- **Found by** an independent model tester of the connectors.
- **How it showed.** Ctrl-C on a pipeline with a slow reader lost 29 results.
- **Cause.** The cursor passed a result once it was written.
- **Fix.** It passes a result once the pipe is empty again, and only then is the next written, so the reader's own buffer holds no more than one. A reader that leaves first gets the last one that it read again.
- **Test.** `a_slow_reader_that_dies_misses_no_result` in cli/tests/commands/pipes.rs.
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

The reader can lose the result that it has read if both are killed outright, or if it fails and keeps the pipe open, unless that is at Ctrl-C with another result unread. No file of the writer can know whether it was stored.

## A FIFO's next reader

The same tester got `#torn` as the first line of every later run, after one reader had left during a result of over 1 MiB. The note of a torn line stayed, although that line had gone with its reader.
A write that fails for a closed pipe now clears it. The test of long results has the case.

## Stops

- **Found by** two further independent model testers.
- **How it showed.** A job that stopped each counted run before it read got the same results for ever. A terminal's hang-up lost the result in hand, and so did Ctrl-C on a parent that ends its child before it closes the pipe.
- **Cause.** Every signal counted alike, and SIGHUP was not caught.
- **Fix.** SIGTERM is taken as meant for `watch` alone, so for a reader that awaits the end it is that end. Ctrl-C and SIGHUP reach a whole job, so a reader that leaves a result unread then counts as gone.
  A signal also widens the pipe, or a write that waits for room would keep the run from all this.
- **Tests.** `a_parent_that_stops_a_counted_run_and_then_reads_gets_nothing_twice` and `a_reader_that_is_stopped_with_its_job_and_holds_the_pipe_gets_its_last_result_again`.
- **Cost.** A parent that sends SIGTERM to such a run and drops its output skips it again, as in 0.2.0. A busy reader that outlives a SIGINT gets two results twice, and not one.

## What each reader gets

Measured on real processes, at ten results a second. The numbers are for one run.

| Reader | 0.2.0 | Before the last fix | Now |
|---|---|---|---|
| Keeps up, any signal | right | right | right |
| Slow, Ctrl-C or SIGTERM to both, counted or not | skips 10 to 43 | right | right |
| Slow, SIGHUP to both | skips 43 | skips 1 | right |
| Slow, SIGKILL to both | skips 44 | skips 1 | skips 1 |
| `head -n 1` | skips 7 | repeats 1 | repeats 1 |
| Busy and stays, SIGTERM | right | repeats 1 | repeats 1 |
| Busy and stays, SIGINT | right | repeats 1 | repeats 2 |
| A parent that holds the pipe, Ctrl-C | skips 53 | skips 1 | right |
| The same, after `break` | skips 39 | right | right |
| The same, after an exception | skips 41 | skips 1 | skips 1 |
| Counted, waits and reads | right | right, 5 s late | right, 5 s late |
| Counted, waits and drops the output | skips all | skips all | skips all |
| Counted, reads a line and waits | right | hangs | hangs |
| Counted and unread for 7 s, SIGTERM, reads | right | repeats all | right |
| The same, drops the output | skips all | right | skips all |
| The same, SIGINT or SIGKILL, waits and reads | right | repeats all | repeats all |
| The same, reads all and leaves | right | repeats all | repeats all |
| The same, closes the pipe, or Ctrl-C or SIGKILL to both | skips all | right | right |
| Counted, begins after 6 s, is still at them at SIGTERM, and stays | right | repeats all | repeats all |
| Endless and unread, SIGTERM, reads | right | gets 1 | gets 1 |
| Looks once a second | right | gets 1 a look | gets 1 a look |

No rule makes every row right. Each wrong row has a twin that does just the same until `watch` has gone, and needs the opposite. 0.2.0 promised that a kill skips none and repeats at most one, and with two
results in the pipe one of those must fail. So the delays stay, as expected failures.

Rejected:

- Passing results as they are written once the 5 s are over. That ends "repeats all" after a kill, but a job that is killed whole then skips its entire run.
- Passing them at SIGTERM for a late reader that has begun, for which another independent model tester saw 150 repeats. A parent that fails on the first and ends its child would skip the rest.
- The 5 s for endless runs, or for readers that have begun. A loader whose database stalls and then fails would skip again.
- Looking in `/proc` for a parent that holds the reading end. So does one that is about to read slowly.
- Counting its own bytes in a shared pipe. The other writer refills it between two looks.

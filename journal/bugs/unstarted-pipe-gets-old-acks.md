# A pipe that never started got the last run's acknowledgements

An independent model tester of publishing found it. `--resume` wrote yesterday's lines for today's rows, swallowed those, and failed at every try.

**Cause.** Repeated acknowledgements were written before any row was compared, and the name was the same each day.

**Fix.** They are held until the comparison has passed. If `--acks` is there and empty, and the first row is not the stream's, the stream starts anew. A later difference is refused with both ways on.

**Test.** `publish::resuming::a_pipe_that_never_started_is_not_given_the_last_run_s_acknowledgements`.

**Cost.** None measured.

**After review.** An empty `--acks` was the wrong evidence: a refused run leaves one too, and its retry then repeated rows. The stream now starts anew only if the note beside the publisher's file says that the last run never reached the exchange.

# A pipe's random name was not printed

An independent model tester of publishing found it. With `--acks /dev/stdout`, the advised `--resume` was refused.

**Cause.** Any `--acks` was taken to name the stream.

**Fix.** The message follows where the name came from. A resumed run repeats to a pipe the acknowledgements that are still kept, and no longer insists on the first.

**Test.** `publish::resuming::a_run_whose_acks_pipe_is_full_ends_at_a_signal_and_says_how_to_go_on`.

**Cost.** None.

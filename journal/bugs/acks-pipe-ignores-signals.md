# A full `--acks` pipe blocked signals

An independent model tester of publishing found it. `publish` outlived two Ctrl-Cs and two SIGTERMs.

**Cause.** The only thread was stuck in the write.

**Fix.** Another thread writes, in whole lines that a pipe takes at once. Only exiting after a delay would have lost the message with the stream's name.

**Test.** `publish::resuming::a_run_whose_acks_pipe_is_full_ends_at_a_signal_and_says_how_to_go_on`.

**Cost.** A change of thread for each batch.

# `bench` passed although a relay aborted in its drain

- **Found by** an independent model tester of crowds.
- **How it showed.** A relay got SIGABRT during a `stop` fault, and the run met every goal.
- **Cause.** The restart replaced the process before anyone looked at how it had ended.
- **Fix.** A node remembers a failed stop.
- **Test.** `a_node_that_dies_in_its_stop_is_reported_even_after_a_restart` in lab/src/cluster/process.rs.
- **Cost.** None.

# One connection shut an idle relay to every joiner

- **Found by** an independent model tester of the relay.
- **How it showed.** With 16 cheap queries that started in each of the next 450 epochs, a relay at 1% load refused all joiners as full.
- **Cause.** A first window was timed from its lease's last Want, and eight of one lease's made a backlog.
- **Fix.** It is timed from the handover of its job, and each lease has one say in an epoch. Late echoes of probes could do the same, so a relay whose leases come from fewer than eight addresses admits a joiner from a new one, whose marks then [check them](feigned-loss-makes-others-stale.md).
- **Test.** `queries_that_start_in_the_coming_epochs_are_no_backlog` and `late_echoes_from_the_only_address_keep_no_other_out` in sim/tests/subscriber/greed.rs.
- **Cost.** A full relay takes up to seven more leases on each thread. First windows that really keep the provers busy still shut the door, whoever asks for them.

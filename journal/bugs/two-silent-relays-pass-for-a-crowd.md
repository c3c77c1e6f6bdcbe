# A joiner took one dead and one busy relay for a crowd

- **Found by** tracing the listed miss of `one_user_takes_all_that_it_may_and_others_still_join_and_resume`.
- **How it showed.** That run took 12.9 s to recover, where 5 are allowed. The late results were one wireless subscriber's, in a gap of its own path. But the run had lasted that long only because a joiner waited 23 s for a relay that had room.
- **Cause.** By stream, two unanswered connections made a list of two "crowded" within 1.2 s. The joiner then paused for 4 to 14 s between steps, and spent every other step on the dead relay.
- **Fix.** A joiner that has heard no relay needs a third unanswered request for that. On seeds 100 to 129 of both settings by stream, the runs that miss the limit fell from 9 to 1 of 60, and the longest wait of a joiner from 23 to 14 s.
- **Test.** `a_joiner_takes_one_dead_and_one_stalled_relay_for_no_crowd` in sim/tests/subscriber/exits.rs. The crowd's test is again as it was in 0.2.0.
- **Tried.** Never skipping a crowded joiner's step mended seed 0, and gained nothing on the others. At first the fix also held for joiners whose datagrams are answered. They know that a relay is up, and a listed run of stopped readers went past its ceiling.
- **Cost.** A rush by stream at exactly two relays opens more connections. After 10 to 15 s they hold up to a tenth of their capacity less: 64% against 71% where packets are short, and as many where bytes are. No more results are late.

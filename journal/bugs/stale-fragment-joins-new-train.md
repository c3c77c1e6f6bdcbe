# A late duplicate datagram made an honest message fail verification

- **Found by** an independent model tester of relays.
- **How it showed.** Among 100 subscribers with two queries each, 8 to 16 messages of an honest relay failed verification in a minute. Each was then repaired as a loss.
- **Cause.** A subscriber with several queries kept the fragment of an unfinished train until the next long train. Trains are numbered by one byte, so 256 trains later the fragment was joined to a new one.
- **Fix.** An unfinished train is forgotten once its fragments have stopped and a later train has come, whatever the queries, or after 128 epochs. The same mistake had a second way: a standby's kept cookie could open a new lease, with new numbers, under a train that was being repaired. That cookie is no longer sent then.
- **Test.** `a_fragment_that_comes_twice_joins_no_later_train` in sim/tests/subscriber/large.rs. The second way was found by reading, and has no test.
- **Cost.** None. A duplicate that the network holds for exactly 256 trains still looks like damage, and is repaired as a loss.

## A later way: a lease that is opened again

- **Found by** reading, after storms among honest relays had been added to the simulator.
- **Cause.** A subscriber that returned from a stream to trains got a new lease under its old tag, whose numbers began at 1 again. First windows' trains are alike in length, so a late fragment of the old lease joined one of the new.
- **Fix.** A new lease goes on from the closed one's number.
- **Test.** `a_late_fragment_joins_no_train_of_the_next_lease` in sim/tests/subscriber/large.rs.
- **Still open.** A relay that has restarted has forgotten the number. A fragment that the network holds across the restart can still spoil one train, which is repaired as a loss. `known_issue_nor_one_of_a_relay_that_has_restarted` expects that.
  A first number that is drawn at random would make it 256 times rarer. It also renumbers the marks of every crowd, and was not tried.

## Long runs

The real runs had 500 to 600 subscribers of three relays for 15 minutes, with round trips of 20 to 150 ms, 1.5% loss, changing queries, and 27 pauses, kills and cuts. Duplicates came up to 3 s late.

| Run | Results | Duplicates | Messages that failed |
|---|---|---|---|
| Real processes, before that fix | 3.2 million | None | 0 |
| The same | 2.7 million | 254,000 | 1, whose cause was not recorded |
| Real processes, after it | 2.7 million | 1,167,000 | 0 |
| The simulator's seeds 0 to 699, before it | 3.0 million | Up to half of the datagrams | 0 in the 692 that kept their other promises |
| Seeds 700 to 1,299, after it | 2.6 million | The same | 2, each from two leases under one tag. One was traced to a restart |

With the first fix taken out, the storms showed its bug on 1 of 60 seeds. The message that failed in [the run of 200,000](../a-million.md) cannot be traced any more, but each of these ways fits it.

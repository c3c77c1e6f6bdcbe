# A late duplicate datagram made an honest message fail verification

- **Found by** an independent model tester of relays.
- **How it showed.** Among 100 subscribers with two queries each, 8 to 16 messages of an honest relay failed verification in a minute. Each was then repaired as a loss.
- **Cause.** A subscriber with several queries kept the fragment of an unfinished train until the next long train. Trains are numbered by one byte, so 256 trains later the fragment was joined to a new one.
- **Fix.** An unfinished train is forgotten once its fragments have stopped and a later train has come, whatever the queries, or after 128 epochs. The same mistake had a second way: a standby's kept cookie could open a new lease, with new numbers, under a train that was being repaired. That cookie is no longer sent then.
- **Test.** `a_fragment_that_comes_twice_joins_no_later_train` in sim/tests/subscriber/large.rs. The second way was found by reading, and has no test.
- **Cost.** None. A duplicate that the network holds for exactly 256 trains still looks like damage, and is repaired as a loss.

# Late datagrams from before a change of key had an honest relay rejected

- **Found by** the simulator's storms among honest relays, on 2 of 700 seeds.
- **How it showed.** `rejected`, with "signing key 6 is retired", although no byte had been changed.
- **Cause.** Two trains under the old key came after one under the new. They counted as a bad train and a bad repair, and the connection that would have cleared the relay did not open in time.
- **Fix.** A train under a retired key only ever counts as a loss, as one under an unknown key does.
- **Test.** `nor_for_late_trains_under_a_key_that_has_since_been_retired` in sim/tests/subscriber/exits.rs.
- **Cost.** A relay that sends forgeries under a retired key by datagram is left for being late, and is reported only if it does so on a stream.

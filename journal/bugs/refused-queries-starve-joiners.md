# One address's refused queries kept every joiner waiting for 28 s

- **Found by** an independent model tester of relays.
- **How it showed.** Eight subscribers each asked for 200 boards, which the relay refused for their bytes. A light query's first result then took 28 s, in place of 0.1 s.
- **Cause.** A relay proves samples of a query before it refuses it. Each connection may have 64 jobs waiting, and a job yielded only for the packets that its subscriber had been sent. Refusals take next to none, so the line was first come, first served.
- **Fix.** Addresses take turns in the line, and so do the subscribers of one address. The relay and the simulator now share that line, where each had its own copy.
- **Test.** `a_newcomer_waits_for_one_job_of_each_other_address_and_of_each_neighbour` in delivery/src/relay/line.rs.
- **Cost.** A subscriber with many queries gets one turn where it had up to 64, while others wait.

# Requests for proofs that were thrown away starved live updates

- **Found by** an independent model tester of the relay.
- **How it showed.** 3,000 small datagrams a second each had a filtered board's step proven ahead of everything. Another subscriber waited 3 s.
- **Cause.** Every Want was a repair and went first, and a bundle that fitted no train was not counted against its lease.
- **Fix.** While repairs or live updates have waited long, a repair that is estimated above four packets goes behind everything. So does a catch-up whose step fits no train. Discarded bytes count as usage.
- **Test.** `costly_requests_wait_behind_live_updates` in sim/tests/subscriber/greed.rs. The simulation charges only for what is sent, so its boards just fit a train. The discarded ones were run with real processes, where the longest wait fell to 0.9 s on a busy machine.
- **Cost.** On a relay that is short, large updates are repaired after small ones.

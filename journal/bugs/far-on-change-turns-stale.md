# On a far path, `ON CHANGE` turned stale where a plain query did not

- **Found by** the developers, who had listed it as a known issue.
- **How it showed.** With round trips of 1.4 s it turned stale with no fault. From 600 ms a failover could make it stale.
- **Cause.** A relay holds proofs of no change for half a second, and a long path leaves less than that of the 2 s.
- **Fix.** The subscriber drops unchanged results by itself, so the clause only saves packets. It now leaves the clause out for a relay that is 300 ms or more away. If that relay is its home when the query is added, it also expects each proof as soon as a plain query's.
- **Test.** The last two tests of sim/tests/subscriber/on_change.rs. With round trips of 400 ms, the longest wait in a failover was 400 ms more than a plain query's, and is now within 50 ms.
- **Cost.** Such a query takes as many packets as a plain one. A browser's handshakes count, so for it that begins at about 150 ms.
  By stream at 700 ms, a tester saw it change relays about every 5 s, as plain queries do there. Before, that began at 800 ms.
  The simulator did not show that. Its subscribers moved at most three times in 45 s at 700 to 1,200 ms, so no test expects it.
- **Left.** A query that began near, and fails over to a far relay by stream, keeps the clause there.

A simulated subscriber by stream changed relays at most three times in 45 s, at round trips of 700 to 1,400 ms. So the hopping has no expected failure yet.

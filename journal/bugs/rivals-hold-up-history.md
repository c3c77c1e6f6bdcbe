# Rivals that kept fetching held up a wiped site's history

- **Found by** [a measurement of the feed](../feed-far.md): hardly a file in 25 s.
- **Cause.** The queues for packing files and for the line were first come, first served, so each rival had as much as the site.
- **Fix.** Every other turn goes to the caller that has had the fewest bytes since the upstream started (`feed/src/serve/queue.rs`).
- **Not taken.** Always the lightest. A site that had fetched gigabytes would then get nothing until each new rival had as much.
- **Test.** `feed/tests/network/rivals.rs`, and the queue's own. The expected failure added up the turns of five files on an idle line, where the test's own delays let rivals pass whatever the order.
  It now fills the line, and holds three files together to the same two turns each. Its median of eight files on a line of 20 ms a file was weaker, and failed under load: a site that is not back in the queue within a turn loses it.
  At 100 ms a file, 2 of 18 runs failed with twelve processes on two cores. At 400 ms none of 30 did with sixteen, and first come, first served takes 26 turns for 6.
- **Cost.** A site that has had more than all the others is left half of an even share. Nothing tells it from a rival.

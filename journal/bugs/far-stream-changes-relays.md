# Open: a far subscriber by stream keeps changing relays

- **Found by** an independent model tester of the fixes to relays.
- **How it showed.** At a steady round trip of 700 ms, five of seven subscribers made 8 to 11 switches in 45 s, with three healthy relays.
- **Cause.** It has not been traced. The simulator does not show it. `ON CHANGE` queries have shared it since [they are asked without that clause](far-on-change-turns-stale.md) from afar.
- **Fix.** None was tried, since a change to failover needs all the simulator's crowds to be judged again.
- **Test.** The scene `far_stream_changes_relays` showed it in three runs of three, within 10 s. In a run of 45 s, six far subscribers made 0, 5, 6, 7, 8 and 12 switches, and the near one made none. A race decides which subscribers it hits, so the scene may give either verdict.

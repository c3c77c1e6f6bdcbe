# A restart made an empty member forget an own relay

- **Found by** an independent model tester of the last fixes, on real processes.
- **How it showed.** A survivor, a restored member and an empty one waited for an own relay that no `node.toml` named. The restored one stopped and the empty one restarted. They signed again, and 1,000 trades verified as 0.
- **Cause.** A member keeps the own relays that others tell it of only in memory (`own_relays::Told`).
- **Still open.** It was found too late for a fix or a test, and is a known issue. The likely cure is to store those relays while the node is in doubt.

# A relay stopped for good once every member that it knew was replaced

- **Found by** an independent model tester of the whole system.
- **How it showed.** The exchange ran on, and the relay's last result was 20 s old and more.
- **Cause.** A relay knew only its feed file's upstreams.
- **Fix.** It asks a linked upstream for the current ones: every 10 s, and every second while one has no link. Each address that has gone gets a successor, which is dialled in turn with it and kept in `upstreams.txt`. The answer is not signed, and a false one cuts nobody off.
- **Test.** feed/tests/network/successors.rs.
- **Cost.** A new call in the feed's protocol, on which an older node hangs up harmlessly. Whoever can change an upstream's answers can have a relay dial another address while that upstream is down. A relay with `--upstream` learns nothing.

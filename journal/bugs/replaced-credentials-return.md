# Replaced credentials counted again after the members restarted

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** The old file had the listed relay's share until the new one was used, and again after each restart.
- **Cause.** Members learnt of new credentials only from a relay that showed them, and only in memory.
- **Fix.** `relays issue` shows them to every upstream, and names those that it cannot reach. Each keeps the newest time for each address in `issued.txt`.
- **Test.** `replaced_credentials_stay_replaced_after_a_restart` in feed/tests/network/credentials.rs.
- **Cost.** A relay that runs with the old file is a stranger at once. A member that was down, or has a new disk, still learns only when the new file is used.

# A retired key forged a recording of `ALIGNED TO`

- **Found by** an independent model tester of the clients.
- **How it showed.** Three bars that a stolen key had signed verified under the new `feed.toml`, when they stood behind one genuine bar.
- **Cause.** Only a query's first update was compared with the retired keys. The keyring was trusted for the rest, but the steps of `ALIGNED TO` wait for their delivery and were checked against copies of it, where a signed node retired a key in the copy alone.
- **Fix.** Every anchor's key is judged as the file is read, for all queries alike. The rule for first updates is gone.
- **Test.** `a_retired_key_proves_nothing_behind_a_result_of_the_new_key` in core/tests/proofs/recordings/splices.rs.
- **What failed.** The first two forms of the test passed without the fix. One had too quiet a feed for signed nodes, and in the other the forged bar was the very next, so its proof did not fit.
- **Not taken.** Recording the zone's rules, as `SINCE` does, so that no step waits. Existing recordings have no rules, so the waiting would have stayed as a second path.
- **Cost.** None.

# A lineup under a stolen earlier key held a restore up

- **Found by** the developers, who listed it as a known issue.
- **How it showed.** A relay showed a lineup that a key from before the backup had signed. The restored members waited for the member that it invented.
- **Cause.** The lineup's key was compared with the ledger's, but a node surveys the members before it has a ledger.
- **Fix.** The survey reads the newest key from the stored log, and ignores a lineup under an earlier one.
- **Test.** `successors::nor_does_one_under_a_key_from_before_the_backup` was an expected failure.
- **Not chosen.** Taking the members only from `operator.toml`. That file may be old, and a member that it does not name may hold trades.
- **Cost.** A node that has lost data reads its log once more at its start.
- **Left.** A lineup under the backup's own key may be true, so it is still awaited until the operator vouches.

# A lineup under a stolen earlier key held a restore up

- **Found by** the developers, who listed it as a known issue.
- **How it showed.** A relay showed a lineup that a key from before the backup had signed. The restored members waited for the member that it invented.
- **Cause.** The lineup's key was compared with the ledger's, but a node surveys the members before it has a ledger.
- **Fix.** The survey reads the newest key from the stored log, and ignores a lineup under an earlier one.
- **Test.** `successors::nor_does_one_under_a_key_from_before_the_backup` was an expected failure.
- **Not chosen.** Taking the members only from `operator.toml`. That file may be old, and a member that it does not name may hold trades.
- **Cost.** A node that has lost data reads its log once more at its start.
- **A key that was rotated after the backup.** A node kept the lineup with the latest entry, so a false one stayed although an honest relay then showed one under the newer key. Each source's last word now replaces its earlier one.
  `successors::one_under_that_key_is_dropped_once_another_relay_shows_a_later_key` failed without that.
- **Left.** A lineup under the newest key that any relay shows may be true, so it is still awaited until the operator vouches. The thief of that key could as well sign a later head.
  Asking for the root key's revocation of a replaced member beside it would not do. That is handed out only after the replacement, and never was by release 0.4.0.

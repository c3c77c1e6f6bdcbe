# A restore said nothing of a damaged or absent list of relays

- **Found by** reading. The node fell back on the list in `node.toml`, and did not wait for the relays that were added since.
- **Cause.** `relays.bin` was copied unchecked, and nothing said whether there should be one. `backup` also succeeded if no member gave the list, and let an older list replace a newer.
- **Fix.** `gone` records whether the exchange had a signed list. `restore` checks the signature, and exits with 1 without it. `backup` needs an answer, and keeps the newer list.
- **Test.** `whole_backups::a_restore_says_when_the_list_of_relays_is_damaged_or_absent`.
- **Left.** In a backup of 0.2.0, an absent list cannot be told from none.

# A replaced member opened the key of a later recovery

- **Found by** the developers, who listed it as an assumption of release 0.4.0.
- **How it showed.** The backup and `operator.toml` were both from before a replacement. `recover` wrapped the new key for the replaced member.
- **Cause.** Only the relays' lineup knew of the replacement. A replaced member holds the key that signs lineups, so no lineup may shut a member out.
- **Fix.** `members replace` has the root key revoke a number for each member that has left. Relays of any release since 0.3.0 store such revocations. `recover` writes those that the members have heard of into `operator.toml` before it makes the key.
- **Test.** `successors::a_replaced_member_gets_no_key_although_only_a_relay_knows_of_its_replacement` failed without the fix. The test of a lineup that was given up relied on the bug, and now also erases the relay's record.
- **Cost.** One new order. An old `operator.toml` no longer undoes a replacement.
- **Left.** If no relay that answers has the record either, the recovery sees just what it would see with no replacement. A replacement by 0.4.0 is recorded only at the next one.

# After a restore, `relays add` signed removed relays back in

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** It was seen once.
- **Cause.** The restored members' list was preferred to `feed.toml`'s, whatever their serials.
- **Fix.** The list with the higher serial is changed. `status` shows the same one.
- **Test.** `a_removal_holds_whether_the_file_or_the_members_have_missed_it` in cli/tests/commands/changes.rs.
- **Cost.** None.

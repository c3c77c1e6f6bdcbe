# An interrupted `relays remove` could not be repeated

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** The repeat said that the relay was not on the list, and `feed.toml` kept it.
- **Cause.** Only the members' list was looked at.
- **Fix.** A relay that is still in `feed.toml` can be removed.
- **Test.** `a_removal_holds_whether_the_file_or_the_members_have_missed_it` in cli/tests/commands/changes.rs.
- **Cost.** None.

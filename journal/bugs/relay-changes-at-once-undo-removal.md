# Of two changes to the relay list, one undid the other

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** Both exited 0, and a removed relay stayed listed.
- **Cause.** The list was read and signed outside the folder's lock, and any later serial counted as success.
- **Fix.** The lock covers the whole change, and a majority must hold exactly the new list.
- **Test.** `changes_of_the_relay_list_that_are_made_at_once_all_hold` in cli/tests/commands/changes.rs.
- **Cost.** None.

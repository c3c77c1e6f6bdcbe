# `status` hid the members' missing files

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** With `upstreams`, an operator who swapped disks by the manual lost history on all members.
- **Cause.** The column came from the feed's upstreams, and missing files were never a warning.
- **Fix.** Each member has the column, and is warned of while it lacks a file that another holds. What none holds is shown as a gap.
- **Test.** `status_names_a_member_that_lacks_history_and_a_replacement_that_was_given_up` in cli/tests/commands/changes.rs.
- **Cost.** `status --operator` exits 1 while a member fetches history.

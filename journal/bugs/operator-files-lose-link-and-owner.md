# Commands took the operator's files from their owner, and replaced links

An independent model tester of the operator's tools found it. After one `keys rotate` as root, the operator's own `backup` could not read `operator.toml`. If that file was a link to an encrypted volume,
the root key was written in the link's place. If `feed.toml` was a link to the copy that is handed out, `--retire` left that copy as it was.

**Cause.** A new file was renamed over the name, as is right for the servers' own files.

**Fix.** Files that a user names are rewritten by one function, which cursors use too. It follows links and keeps the permissions and the owner.

**Tests.** `operator::the_operators_files_stay_where_their_links_lead`, seen to fail without the fix, and `a_rewritten_file_keeps_its_link_its_permissions_and_its_owner`.

**Cost.** None.

**What the first fix broke.** A second tester found two faults in it. It copied the mode and not the access list, whose mask then became the group's right to read the root key. And the lock stayed beside the link,
so commands by link and by real path lost each other's changes. The list is now copied, a group that cannot be kept gets no more than all others, and the lock is taken where `operator.toml` really is.
`a_list_of_who_may_read_is_kept_and_not_taken_for_the_groups_right` and `operator::a_command_through_a_link_waits_for_one_that_holds_the_operators_folder` fail without that.

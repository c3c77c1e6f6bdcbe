# Restored members deleted what the archive lacked

- **Found by** the developers, while they fixed [the same for new members](new-members-forgot-what-the-archive-lacks.md).
- **How it showed.** With the archive down, a restored member deleted the backup's trades once they were past its retention.
- **Cause.** A member learnt of the archive only from the archive's call, or from another member.
- **Fix.** A backup records the archive's address as a member does, and `recover` tells the members of an archive that was set up since. Until it calls, it is taken to lack everything.
- **Test.** `backup_contents::restored_members_keep_what_the_archive_may_lack` and `so_they_do_if_it_was_set_up_after_the_backup` failed without the fix. Their first form did not fail, since pages without trades pass for an outage.
- **Cost.** A restored member keeps its whole backup until the archive calls, or until room is short.

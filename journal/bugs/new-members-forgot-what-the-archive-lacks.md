# New disks and members forgot what the archive lacks

- **Found by** an independent model tester of the history store.
- **How it showed.** While the archive was down, each member in turn got a new disk or was replaced. With the last of them, all deleted the trades that they had kept for the archive.
- **Cause.** A member neither stored nor passed on what other members told it of the archive.
- **Fix.** A member that the archive has not called inherits the others' mark and the archive's address. It keeps the mark when they are gone, passes it on, and stores the address in the file `inherited`. The word of any member that the archive has called replaces an inherited mark, and removing the archive ends it.
- **Test.** `what_the_archive_lacks_outlasts_the_members_that_it_told_until_it_calls_or_is_removed` in forest/tests/disks.rs, which failed without the fix.
- **Cost.** One more small file. If the archive runs but reaches none of the present members, they now keep files until it does, or until room is short.
- **Left.** A backup holds no mark. So restored members keep nothing for the archive until it first calls them.

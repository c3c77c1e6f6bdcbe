# An unreadable record of outages kept a node from starting

- **Found by** a model, in reading the fix that added the file.
- **How it showed.** Any error in opening or reading `outages` failed the start, although wrong contents did not.
- **Cause.** It was read like the checkpoint, where only absence and a bad checksum count as damage.
- **Fix.** Every error counts as damage: the node warns, works the outages out from its files, and stores them again.
- **Not taken.** The same for the checkpoint. A passing error would then cost the only proof of a relay's files.
- **Test.** `if_the_record_of_outages_is_damaged_or_unreadable_the_files_stand_in_for_it` in `forest/tests/disks.rs`.

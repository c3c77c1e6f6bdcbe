# One damaged file made a whole backup useless

- **Found by** the developers, who listed it as a known issue.
- **How it showed.** One flipped bit in `log` made `restore` refuse the folder, although every history file was sound.
- **Cause.** The log has the checkpoint, the keys and the members, and a backup had one copy of it.
- **Fix.** A backup stores a spare copy as `forest/log`. `restore` and a repeated `backup` use that if `log` is damaged or absent. It lies in `forest` because release 0.4.0 refuses a folder with an unknown name at its top.
- **Test.** `backup_contents::a_backup_whose_log_is_damaged_is_restored` failed without the fix.
- **Cost.** The log takes twice the room.

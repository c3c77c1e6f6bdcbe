# Under a retention, a backup hid that it had lost the only copy of old files

- **Found by** an independent model tester of the operator's tools. A pack was cut short. The next `backup` and `restore` exited 0 in silence.
- **Cause.** What the folder had held was judged by the packs' tables, so the files passed for expired.
- **Fix.** It is judged by the earlier log and record, which now lists the missing files too. Those files are reported as a gap, by every later run.
- **Test.** `whole_backups::so_is_its_loss_with_a_whole_pack`.
- **Cost.** A gap that has grown older than the retention is still reported.

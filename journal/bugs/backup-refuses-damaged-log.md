# A backup refused a folder with a damaged log, or with lost+found

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** Both ended with an error, although a repeated backup is meant to repair.
- **Cause.** The earlier log had to be readable, and the list of allowed names lacked `lost+found`.
- **Fix.** A damaged log is kept as `log-damaged`, and all held files are then proven. One of another feed or format is still refused.
- **Test.** `a_damaged_log_is_kept_and_replaced_in_a_folder_that_is_a_whole_disk` in cli/tests/commands/whole_backups.rs.
- **Cost.** None.

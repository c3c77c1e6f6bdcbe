# A backup kept files of an abandoned history

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** A run that failed just before it replaced `log` left newer files. After a restore that signed those epochs anew, the next backup took them for its own and exited 0.
- **Cause.** Held files were checked only by their checksums, but for the earlier log's last page.
- **Fix.** Every held page file is proven against the new head, and so is every trades file that is newer than the earlier log. A contradiction refuses the folder, since those files hold acknowledged trades.
- **Test.** `a_folder_with_files_of_a_history_that_was_given_up_is_refused` in cli/tests/commands/whole_backups.rs.
- **Not taken.** Proving all trades files on every run: it checks a signature for each epoch, which is hours for a year of a quiet feed.
- **Left.** A refused folder may have gained files of the new history. A restore copies files that are newer than its log without proof.
- **Cost.** Page files are read and hashed once more on each run.

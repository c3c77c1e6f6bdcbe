# A backup kept files of an abandoned history

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** A run that failed just before it replaced `log` left newer files. After a restore that signed those epochs anew, the next backup took them for its own and exited 0.
- **Cause.** Held files were checked only by their checksums, but for the earlier log's last page.
- **Fix.** Every held page file is proven against the new head, and so is every trades file that is newer than the earlier log. A contradiction refuses the folder, since those files hold acknowledged trades.
- **Test.** `a_folder_with_files_of_a_history_that_was_given_up_is_refused` in cli/tests/commands/whole_backups.rs.
- **Not taken.** Proving all trades files on every run: it checks a signature for each epoch, which is hours for a year of a quiet feed.
- **Later.** That proof needs the files since, so a refused folder gained some of the new history's. Its newest page is now first compared with the members', which the same test checks. For a restore from such a folder, see foreign-files-outlive-a-leap.md.
- **Cost.** Page files are read and hashed once more on each run.

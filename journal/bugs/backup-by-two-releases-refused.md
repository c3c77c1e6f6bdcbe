# A sound backup folder was refused once two releases had written to it

- **Found by** an independent model tester of the history store.
- **How it showed.** The new command made a backup, the exchange had a cold start, and 0.4.0 extended the backup. From then on the new command said that the folder held a history which was given up.
- **Cause.** 0.4.0 leaves the `lineage` file as it is, so its files seemed to be of a history without that stint. The new log's head could not prove them across the pages that the folder still lacked.
- **Fix.** Before it refuses a folder, the backup opens it at the folder's own log. If that head [proves the files](own-pages-disowned-after-a-stint.md), the record is renewed, and then compared with the new log again.
- **Test.** `a_folder_whose_record_lacks_a_cold_start_is_extended` in cli/tests/commands/backup.rs.
- **Cost.** Such a folder is read three times in that run, and so is one that is rightly refused. If 0.4.0's run was interrupted, the folder may be refused until a run of 0.4.0 completes.

An independent model tester then found that such a backup succeeded with a false warning of a history that was given up. The earlier log now renews the record before the later one is compared with it.

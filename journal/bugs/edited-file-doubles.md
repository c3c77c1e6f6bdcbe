# One edit in a file's first rows signed the whole file again

The manual admitted it, and an independent model tester of known issues showed it. With one price changed in row 3, 1,000 rows became 2,000 trades.

**Cause.** An unnamed input was known only by a checksum of its first eight rows.

**Fix.** The exchange also keeps a sample of each unnamed input: its first rows, and each row whose checksum is among the two highest so far. An input that has any of them is refused. A row with no `ref` is sampled together with the 15 before it, since it may recur by chance.

**Test.** `publish::repeats::an_edited_copy_of_an_unnamed_input_is_refused_wherever_the_edit_is`.

**Cost.** One more checksum for each row of a file, and up to 64 hashes for each of a publisher's last 1,024 unnamed streams. A short file with no refs can still lose its whole sample to one edit. Its bytes are then those of a new day that shares some trades, so only a name can tell the two apart.

**A wrong guess.** Runs of four rows were taken for unique. An independent model tester of the fix then had 12 of a real day's 24 hourly files refused, because equal one-lots recur all day. A run now has 16 rows, includes their ignored fields, and must vary (`trades_that_recur_by_chance_refuse_neither_a_new_file_nor_a_named_batch`). The same tester showed that an edited file still doubles if its first run had a name, another publisher or an earlier release, since those leave no sample.

**Second fix.** The samples are gone, and `publish` [needs a name](../telling-repeated-runs.md) for every stream. An edited file has its name, and is refused. New input has a new name, and is no longer refused for being like earlier input.
`publish::repeats::no_input_is_published_without_a_name` fails without it. `an_edited_input_is_refused_wherever_the_edit_is` and `batches_of_different_names_are_new_however_alike_they_are` replace the two tests above.
The cost is that every command needs `--stream`. An input that an earlier release published with no name, and whose first rows are edited before it gets one, still counts as new.
The tester's script gave no name, so it was rerun with one.

**Third fix.** The command now refuses a publisher's first named stream while it has only unnamed ones. That is the run in which an edited file gets its name, and no working job of 0.4.0 is in that state, since each has just been made to add `--stream`.
`an_unnamed_input_whose_first_row_was_edited_is_not_published_under_its_publisher_s_first_name` was the expected failure. The cost is one run with `--new-trades` for each such publisher.

**What is left.** An edited file that comes after that first name, or whose publisher had named streams too. Its stream has a row count, a CRC of all rows, chained hashes at rows 1, 2, 4… and its last few bytes, and an early edit changes all the hashes.

| Option, none of them built | Why not |
|---|---|
| Refuse every new name while an unnamed stream is listed | No job of that publisher could run unattended for its next 1,024 streams |
| Refuse an equal count of rows, with an equal first row or last bytes | Batches of a fixed size meet that by chance, which is how the samples failed |
| Take the first rows out of the CRC, and compare the rest | It is exact, but the old rows' own CRC is known only within their first 64 bytes, which is about two rows |

For a pipe the runs look alike whatever is recorded, because its first row is sent before the others exist.

**An attempt that failed.** An independent model tester proposed to search all retained history for every new stream's first row, as is done after a restore. That was built. The expected failure still failed, because the edited row is not in the history.
Four of the other 19 tests that were run then failed too, among them `batches_of_different_names_are_new_however_alike_they_are`, since an honest first row can equal an old trade.

Searching for later rows too was not built. With no refs it is the likeness that failed before. With refs it could find most edits, but each new stream would read the first epoch of up to 1,024 unnamed streams, until as many named ones had pushed those out.
At the 30 million trades a second that the search was measured at, a year of large daily files would cost every honest run several seconds for years. It would still miss a pipe, an expired stream and a file with no refs.

**A fix that is left to try.** An independent model reader pointed out that the runs look alike only for a pipe. For a file, the few unnamed streams that have its row count and its last bytes (`Trail::rest`) could be picked out, and only their trades read from history.
The command has the file and the leader has the history, and no message carries a file's count or end, so that needs a change of protocol. The last bytes alone are too weak to refuse by, since they number from 0 to 63 and are often less than one row. The expected failure now uses a file.

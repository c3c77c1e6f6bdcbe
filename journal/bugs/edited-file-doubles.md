# One edit in a file's first rows signed the whole file again

The manual admitted it, and an independent model tester of known issues showed it. With one price changed in row 3, 1,000 rows became 2,000 trades.

**Cause.** An unnamed input was known only by a checksum of its first eight rows.

**Fix.** The exchange also keeps a sample of each unnamed input: its first rows, and each row whose checksum is among the two highest so far. An input that has any of them is refused. A row with no `ref` is sampled together with the three before it, since it may recur by chance.

**Test.** `publish::repeats::an_edited_copy_of_an_unnamed_input_is_refused_wherever_the_edit_is`. `resuming_never_starts_a_file_however_it_was_edited` now gets this refusal for a file that lost one row, and its former one for a file that lost nearly all.

**Cost.** One more checksum for each row of a file, and up to 64 hashes for each of a publisher's last 1,024 unnamed streams. A short file with no refs can still lose its whole sample to one edit. Its bytes are then those of a new day that shares some trades, so only a name can tell the two apart.

# A short file was not recognised while only part of it was published

- **Found by** an independent model tester of overlapping runs.
- **How it showed.** While 40 rows without refs went out at `--rate 4`, `--resume` of an export that lacked the first published the other 39 again.
- **Cause.** A short file's samples must lie within twice its length, and the stream's rows so far were taken for that length.
- **Fix.** The stream's name has the length. Allowing every short file 128 rows would have refused more honest ones.
- **Test.** `publish::overlapping::a_short_file_is_recognised_when_only_one_of_its_rows_is_published`.
- **After review.** Another model tester found that a stream which had since been continued past that length was missed. The greater of the two now counts:
  `publish::resuming::a_short_file_that_was_continued_as_it_grew_is_recognised_after_an_edit`.
- **Left.** A third model tester met the price: such a stream's samples are single trades, so later days that have them anywhere are refused, 10 of 10 in a market of 200 kinds of trade. The alternative doubles an edited file,
  which is worse. `known_issue_nor_is_another_day_taken_for_such_a_file` is expected to fail.
- **Cost.** Such a name has room for seven samples, and not eight.

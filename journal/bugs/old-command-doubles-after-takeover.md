# 0.2.0's command repeated a file that the new one had published on another machine

- **Found by** an independent model tester of overlapping runs.
- **How it showed.** The old command's first rows were held up, and the new one published a copy of the file. The old one's next `--resume` signed all 500 rows again.
- **Cause.** The two name a file's stream differently. The leader refused the old name beside the new only if its stream did not exist, and here it was empty.
- **Fix.** An empty stream counts as none. The leader decides that before logging, so old logs replay unchanged.
- **Test.** `ledger::streams::tests::nor_does_resuming_its_empty_stream`.
- **After review.** Another model tester found that the leader then also refused to settle such a stream, so its note blocked every later file of that path. It is now passed over:
  `the_release_before_s_note_of_an_empty_stream_does_not_block_its_path`.
- **Left.** The old command still starts while the new one's first rows are on their way: `known_issue_nor_while_the_other_s_first_rows_are_on_their_way`. Refusing that too would refuse the opening by which the new command stops an old one.

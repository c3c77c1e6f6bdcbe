# `--resume` doubled the rows that a stopped run had in flight

- **Found by** an independent model tester of publishing.
- **How it showed.** The followers stalled for 0.4 s, and a run got SIGTERM with its 200 rows uncommitted. A longer export of the same path then resumed at row 1 and exited with 0, in 4 runs of 4. 0.2.0 refuses it.
- **Cause.** `find_file` heeded an interrupted run's note only if the survey showed rows in its stream, and rows can reach the log after a survey.
- **Fix.** If the noted stream is empty, the run first opens it. Its writer's rows are then either counted or ignored for good. Refusing, as 0.2.0 did, would also have turned away a file of which nothing was published.
- **Elsewhere.** Python, Rust, pipes and `--stream` take their count from the opening of the stream itself, and so were safe. Other paths had the same gap: see [overlapping exports](overlapping-exports-both-publish.md).
- **Test.** `publish::overlapping::the_rows_that_a_stopped_run_had_on_their_way_do_not_follow_the_next_export_of_its_path`.
- **Cost.** One more survey after an interrupted run, and one more opening if it had no rows.

# `--resume` doubles the rows that a stopped run had in flight

- **Found by** an independent model tester of publishing.
- **How it showed.** The followers stalled for 0.4 s, and a run got SIGTERM with its 200 rows uncommitted. A longer export of the same path then resumed at row 1 and exited with 0, in 4 runs of 4. 0.2.0 refuses it.
- **Cause.** `find_file` heeds an interrupted run's note only if the survey shows rows in its stream, and a survey shows only committed ones.
- **Open.** No fix has been tried, and it has no test. Opening the noted stream first would settle its rows. Refusing whenever the noted run had started would also be safe.

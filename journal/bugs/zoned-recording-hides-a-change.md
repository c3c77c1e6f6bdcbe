# Reordered frames hid a change in a recording of `ALIGNED TO … ON CHANGE`

- **Found by** an independent model tester of the clients.
- **How it showed.** With the proof of an alert moved behind a later equal one, `verify` counted its epoch as covered, printed no alert, and exited with 0.
- **Cause.** A delivery at any other epoch than the due one began a new series, even in the past, and that series forgot which history it was of.
- **Fix.** A query's deliveries must move forwards, and a new series carries the last result's key and stint on.
- **Test.** `a_querys_results_only_move_forwards` in core/tests/proofs/recordings/splices.rs.
- **What failed.** Carrying the whole mark. Its edge made a result after a stray one tell of too few amendments, which an existing test caught.
- **Cost.** None.

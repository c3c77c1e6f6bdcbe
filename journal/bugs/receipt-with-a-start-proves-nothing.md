# A receipt that was made with a start proved nothing

- **Found by** an independent model tester of clients.
- **How it showed.** `watch --from --record` of `DURING … EVERY` exited with 0, and `verify` called the file cut short.
- **Cause.** An earlier fix let a start choose the first part, but parts verify only all together.
- **Fix.** The command, and Python and JavaScript for the queries that they open with, refuse such a start when they record.
- **Test.** `a_recording_that_would_lack_an_intervals_first_parts_is_refused`, for the command alone.
- **Cost.** None.

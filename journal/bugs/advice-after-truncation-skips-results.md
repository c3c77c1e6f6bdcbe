# The advice after a truncation skipped results

- **Found by** an independent model tester of subscribers' fixes.
- **How it showed.** After `copytruncate`, the error suggested an `--after` that lay beyond the lost results. Following it lost five.
- **Cause.** It offered the cursor's place, which only the lost output could confirm.
- **Fix.** The error suggests no place.
- **Test.** `a_run_stops_when_its_file_is_truncated`.
- **Cost.** The user must look the last result up.

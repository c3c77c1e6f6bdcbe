# A recording to a file without a name was refused

- **Found by** an independent model tester of the clients' fixes.
- **How it showed.** `record="/dev/fd/N"` of a temporary file failed.
- **Cause.** The fix that syncs a new recording's folder required it to have one.
- **Fix.** It is synced if there is one.
- **Test.** `a_recording_may_be_a_file_without_a_name` in client/tests/cursor_file.rs.
- **Cost.** None.

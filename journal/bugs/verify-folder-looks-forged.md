# `verify` of a folder exited with 1, as for a forgery

- **Found by** an independent model tester who followed the manual.
- **Cause.** A folder opens, and only a failure to open counted as wrong input.
- **Fix.** Any failure to read exits with 2.
- **Test.** `a_folder_is_wrong_input_and_no_forgery` in cli/tests/commands/verify.rs.
- **Left.** A file that is no recording still gives 1, and has an expected failure. A recording that is cut or changed in its first bytes looks the same, and the manual of 0.2.0 promises 1 for that.

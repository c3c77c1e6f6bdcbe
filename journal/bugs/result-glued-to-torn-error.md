# A result continued a torn error message

- **Found by** an independent model tester of the connectors.
- **How it showed.** With `2>&1` on a full disk, a line began `error: cannot save t{"event":"result"`.
- **Cause.** Only torn results were looked for.
- **Fix.** An open line is ended at the start, and before each result.
- **Test.** `a_result_does_not_continue_a_torn_error_message`.
- **Cost.** Two system calls for each result that goes to a file.

# A torn result stopped `watch --cursor` for good in a file of another user

- **Found by** an independent model tester of the connectors.
- **How it showed.** Root had opened the output. After a full disk every restart failed with "Permission denied".
- **Cause.** The file was opened again by its path to be cut.
- **Fix.** It is cut through standard output, if that is the same file.
- **Test.** `a_torn_result_is_cut_from_a_file_that_only_standard_output_can_write`.
- **Cost.** A crash within the cut can lose the error messages that followed the torn result.

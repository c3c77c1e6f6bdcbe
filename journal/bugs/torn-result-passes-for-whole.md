# A torn plain line passed for a whole result

- **Found by** an independent tester of the clients, a model.
- **How it showed.** The disk filled in mid-line and a restart's note ended the line. `vwap=91` stayed for 9101.25, and the result never came.
- **Cause.** A line end was taken as proof.
- **Fix.** The file's last plain result counts only if it has a checksum that the cursor noted. Otherwise it is cut and printed again. Other programs' lines
  after it are kept.
- **Test.** `a_torn_result_is_printed_again_although_other_text_has_ended_its_line` in `crates/cli/tests/commands/outputs.rs`.
- **Cost.** A new optional field in the cursor, `printing`.

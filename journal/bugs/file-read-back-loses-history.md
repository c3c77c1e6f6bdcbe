# A kill made `watch` say `rewritten` of good results

- **Found by** an independent model tester of the whole system, and another of queries.
- **How it showed.** A second `rewritten` took back a result of the new history, whose trades then came again. An `ON CHANGE` query got one after a plain outage.
- **Cause.** A result that was read back from the file got its epoch from the line and its stint from the cursor.
- **Fix.** Plain lines in a file have `history` as JSON does, and a place takes both from the line.
- **Test.** `a_result_that_is_read_back_from_a_file_keeps_its_history` in cli/tests/commands/rewrites.rs.
- **Cost.** Plain lines that a killed 0.4.0 wrote for a time within a stop name no history, and can give one needless `rewritten`.

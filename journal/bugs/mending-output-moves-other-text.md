# Mending an output could lose another program's lines

- **Found by** an independent model tester of the clients and connectors, by reading.
- **How it showed.** It was not seen to happen.
- **Cause.** The file was truncated at the torn result, and what followed was then written back. A kill or an append in between would have lost text.
- **Fix.** Spoilt bytes that other text follows are blanked in place.
- **Test.** `another_programs_text_is_never_moved` in cli/tests/commands/outputs.rs.
- **Cost.** Such a file keeps some spaces, or an empty `#` line.

# A late reader of `serve` was not told of a symbol that had never traded

- **Found by** an earlier model tester of `serve`.
- **How it showed.** Only the first reader of a misspelt symbol got `never_traded`.
- **Cause.** Later readers shared the first one's result, and the event came before it.
- **Fix.** After that event, a new reader has its first result proven again, which also shows whether the symbol has traded since.
- **Test.** `every_reader_is_told_of_a_symbol_that_has_never_traded` in cli/tests/commands/serve/sharing.rs.
- **Cost.** One proof for each such reader.

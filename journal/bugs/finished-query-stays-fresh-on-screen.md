# A finished query stayed `fresh` on `watch`'s screen

- **Found by** a model that read the code.
- **How it showed.** A query that had reached `--count`, or a fixed interval, kept its mark for as long as the others ran.
- **Cause.** A query that is gone has no `stale` event.
- **Fix.** The screen calls it `done`.
- **Test.** `a_terminal_calls_no_result_fresh_once_its_query_is_done` in `crates/cli/tests/commands/watch.rs`.
- **Cost.** None.

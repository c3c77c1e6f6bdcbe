# Rust's `query` and `symbols` shifted a cursor's numbers

- **Found by** a model that read the code.
- **How it showed.** After `symbols()`, the first subscription had number 1, and its `Cursor` entry 0.
- **Cause.** Both took a number from the subscriber.
- **Fix.** The client numbers only subscriptions.
- **Test.** `single_queries_use_up_no_number` in `crates/cli/tests/commands/clients.rs`.
- **Cost.** None.

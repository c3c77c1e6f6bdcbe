# `verify` printed one receipt's price under another's query

- **Found by** an independent tester of the clients, a model.
- **How it showed.** With two receipts joined, both names came first and then both prices, each as `query=0`.
- **Cause.** Names were written at once, and results after each 4 KiB.
- **Fix.** Results are written before the next name. Where a number passes to another query, plain output says so itself. Python and JavaScript give the text
  with each result.
- **Test.** `joined_receipts_show_each_result_under_its_own_query_and_none_may_lack_its_result` in `crates/cli/tests/commands/verify.rs`.
- **Cost.** None.

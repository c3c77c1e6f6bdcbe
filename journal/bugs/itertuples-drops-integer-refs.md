# `itertuples()` drops integer refs that are a frame's index

- **Found by** an independent model tester of publishing.
- **How it showed.** `send(frame.set_index("ref").itertuples())` signed the trades with no ref, and did not warn. `send(frame)` keeps them.
- **Cause.** pandas calls every index `Index` in those rows, so its name never arrives.
- **Open.** The row numbers of a filtered frame look just like ids. Signing them would invent refs, and refusing them would stop the commonest use of `itertuples()`. The one error that advised that call now advises `to_records()`, which keeps the index's name.
- **Test.** `test_integer_refs_in_an_index_outlast_itertuples` is expected to fail.

# One subscriber within the limits filled a relay's memory

- **Found by** an independent model tester of relays.
- **How it showed.** 16,000 daily bars of 512 symbols in eight kinds took a relay to 3 GiB, where it aborted.
- **Cause.** A query was weighed by its text, but has a name for each symbol in each kind.
- **Fix.** A query also counts once for each kilobyte of its names, its lanes and the spans that it may come to hold. The limit on queries is at most a quarter of the memory.
- **Test.** `a_query_counts_by_its_memory_where_that_is_more_than_its_text` in relay/tests/relay/budgets.rs.
- **Cost.** A relay holds fewer wide queries.

Two things are still not counted, each at most 32 kB for a query: symbols that gain its prefix later, and the spans of a prefix that could have taken the board.

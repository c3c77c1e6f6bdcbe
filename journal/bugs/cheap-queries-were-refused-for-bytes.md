# A query of 14 kB a second was refused as needing 2.7 MB

- **Found by** an independent model tester of queries.
- **How it showed.** A `LIKE` over 3,000 idle symbols was refused for good, while the whole board was served. A board with a `side` condition was refused too.
- **Cause.** The sample that weighs a new query was not proven as the query would be. It took lanes in place of the board, was never sent ahead, and as a catch-up stated every idle lane in full.
- **Fix.** The sample takes the query's own route and forms. A lane that a live update would only follow counts at about that size, whatever the catch-up wrote.
- **Test.** `idle_symbols_are_weighed_at_what_they_take_live` in relay/tests/relay/budgets.rs.
- **Cost.** The estimate can now err on the low side. Such a query is admitted, and then delayed by its budget.

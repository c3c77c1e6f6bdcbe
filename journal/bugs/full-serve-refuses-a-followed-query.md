# A full `serve` refused a reader of a query that it followed

- **Found by** an independent model tester of subscribers' fixes.
- **How it showed.** The reader got 503 if its first result had to be proven again.
- **Cause.** That proof took a subscription of its own until the two merged.
- **Fix.** When no seat is free, it shares the seat of the subscription that it will join.
- **Test.** `a_full_server_takes_a_new_reader_of_a_query_that_it_follows`.
- **Cost.** A seat can hold two subscriptions until they merge.

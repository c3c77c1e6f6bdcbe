# A query that home once declined was not asked there again

- **Found by** an independent model tester of the whole system.
- **How it showed.** Once: after a drain, a query with a step of 17 s came 3.8 s late with all relays well. The simulation repeats it.
- **Cause.** Only a move cleared the mark. No other relay can show a result that is not due, so the search ran on and was slow when the result came.
- **Fix.** Until its result is due, the query is offered to home again after 1 s, doubling to 8 s, unless home refused it for good.
- **Test.** `a_declined_query_is_offered_to_home_again_before_its_result_is_due` in sim/tests/subscriber/exits.rs.
- **Cost.** None.

# Results that one subscriber asked for again kept out another at its address

- **Found by** an independent model tester of the fixes of relays. No release had it.
- **How it showed.** One client kept asking for the same results. Another with the same address, query and first result was then refused as `busy`.
- **Cause.** The [debt that outlives a lease](query-budget-was-never-enforced.md) included what had been sent twice, which only that lease had caused.
- **Fix.** The debt counts each epoch once. Repeats are still charged to the lease that asks for them.
- **Test.** `results_that_one_asks_for_again_keep_no_other_at_its_address_out` in relay/tests/relay/budgets.rs.
- **Cost.** Each open query has two more words. A new lease forgets what its predecessor owed for repeats, as one with another first result always did.
- **Left.** If the query itself is over the budget, its twin at the same address is still refused while the debt lasts. That twin sends the same request from the same address as the debtor would, and serving the debtor is the bug that debts were made for.
  `nor_its_twin_at_the_same_address` expects that failure. Two cures were weighed, and not built. If the leases shared one budget, every debtor would lose up to half of it to its own search, and would no longer be told why it is late.
  If a cursor beyond the debtor's counted as another subscription, a debtor with two relays would get new savings at each move.

# `--max-query-bytes` did not hold a running query back

- **Found by** an independent model tester of relays.
- **How it showed.** Under a limit of 50 kB a second, an ordinary `watch` took 275 kB by opening a new lease every 2.5 s.
- **Cause.** The debt belonged to the lease. A new lease had full savings, and its catch-up counted as history.
- **Fix.** A relay remembers each delayed subscription by its address, plan and first result, until a minute after its debt is paid. A new lease is refused as `busy` until the debt is paid, and its catch-up is then charged.
- **Test.** `a_new_lease_does_not_cancel_a_querys_debt` in relay/tests/relay/budgets.rs.
- **Cost.** A query that stays over its budget now falls behind, as the manual always said.

A first fix let the new lease take over the debt and wait. The query then took 134 kB a second, for results worth about half of that, most likely because the old lease was served too.
Another subscriber with the same address, query and first result counts as the same subscription, and so looks for another relay.

The budget is still each relay's own, so a subscriber that moves among several relays gets the budget of each.

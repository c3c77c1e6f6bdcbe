# `--max-query-bytes` did not hold a running query back

- **Found by** an independent model tester of relays.
- **How it showed.** Under a limit of 50 kB a second, an ordinary `watch` took 275 kB by opening a new lease every 2.5 s.
- **Cause.** The debt belonged to the lease. A new lease had full savings, and its catch-up counted as history.
- **Fix.** A relay remembers each delayed subscription by its plan and first result, until a minute after its debt is paid. A new lease takes over the debt, and its catch-up is charged.
- **Test.** `a_new_lease_does_not_cancel_a_querys_debt` in relay/tests/relay/budgets.rs.
- **Cost.** A query that stays over its budget now falls behind, as the manual always said.

The budget is still each relay's own, so a subscriber that moves among several relays gets the budget of each.

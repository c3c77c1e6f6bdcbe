# One subscriber's debt kept another out of a relay

- **Found by** an independent model tester of the fixes of relays. No release had it.
- **How it showed.** One client kept asking a relay for its results again. A `watch` with the same query and first result then failed over to that relay, and was still refused after 30 s. Release 0.4.0 served it in 0.2 s.
- **Cause.** [A debt](query-budget-was-never-enforced.md) was known by plan and first result alone. The wrong guess was that two such subscriptions cost the same, but results that are sent again are charged too.
- **Fix.** The address is part of what names a debt, as it is of a relay's other limits.
- **Test.** `a_debt_does_not_keep_out_the_same_subscription_from_another_address` in relay/tests/relay/budgets.rs. The two other tests of debts now return from the address that ran the debt up. Before, each of their connections had a new one.
- **Cost.** A subscriber with many addresses gets a budget for each.
- **Left.** Subscribers at one address still shared a debt, until [a later fix](repeats-keep-a-neighbour-out.md). The tester's script puts both at one address, so only a copy with two addresses can pass. In one run each, that copy was refused for 3.1 s before the fix, and served in 0.1 s after it.

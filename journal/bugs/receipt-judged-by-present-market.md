# A receipt for a quiet past was refused because the market was busy

- **Found by** an independent model tester of proofs.
- **Cause.** Every new query was tried on the newest ten epochs, as one that slides for ever.
- **Fix.** A fixed interval has no later results, so only a list of its trades is weighed, by the median of five samples in it. A replay is refused only if its start passes the budget too.
- **Test.** `relay/tests/relay/budgets.rs`.
- **What failed.** One sample at its end refused a quiet minute that ended in a burst, as another such tester showed.
- **Not taken.** Weighing a replay by its start alone would refuse for ever one that starts in a burst, since the past does not change.
- **Cost.** A list of trades over a busy interval of the past, which a quiet present let through, is now refused above 30 s of the budget.

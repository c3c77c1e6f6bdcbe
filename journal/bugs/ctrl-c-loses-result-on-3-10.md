# On Python 3.10, Ctrl-C could lose a result

- **Found by** an independent model tester of the connectors.
- **How it showed.** About one interrupt in a thousand skipped an epoch.
- **Cause.** That version also looks for signals at jumps, and two came between counting a result and returning it.
- **Fix.** It is counted just before the `return`.
- **Test.** `test_an_interrupt_at_any_jump_loses_no_result`, which raises at each jump in turn, on any version.
- **Cost.** None.

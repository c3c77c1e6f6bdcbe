# The set-up of the clocks' tests failed now and then

- **Found by** a model that ran the suite on a busy machine.
- **How it showed.** With the clock an hour ahead, `status` said that the newest epoch had ended 3599.9 s ago, and the test looked for "36".
- **Cause.** `status` reads the clock before it asks the nodes, so the epoch can end afterwards.
- **Fix.** The set-up reads the number, and allows the 10 s that asking may take. It only shows that the shift takes hold.
- **Test.** Those in cli/tests/commands/clocks.
- **Cost.** None.

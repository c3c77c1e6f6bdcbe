# A test of salvage found no file under load

- **Found by** a run of the long tests on a busy machine.
- **How it showed.** `recover` had salvaged nothing from the relay that stopped long ago, which would be lost data.
- **Cause.** The test was wrong. It computed that relay's retention from a report, and the relay went on for a while after the report. Under load, the retention then deleted the very page that the test wanted.
- **Fix.** The test reads the relay's end from its folder, once the relay has stopped.
- **Test.** With a pause of 2 s after the report, `trades_that_only_a_relay_which_stopped_long_ago_holds_are_kept` found no file before the change, and passed after it. The log of the first failure is gone, so this shows a sufficient cause and not the only one.

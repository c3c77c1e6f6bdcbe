# A relay that was given up held a later restore up with its files

- **Found by** an independent model tester of the changes to recovery.
- **How it showed.** The relay returned with its folder in a second restore, and the true trades of its last pages had expired everywhere. `recover` said for ever that it had neither handed them over nor denied them.
- **Cause.** Any file counted as no denial, even one that fails its check.
- **Fix.** A member checks each file that a relay does not deny, and takes a false one for a denial. After 30 s of false files it names the relay as before, so that a liar cannot hold the recovery up unnamed.
- **Test.** `doubts::histories::a_relay_that_was_given_up_holds_no_restore_with_its_own_files_of_a_gap` failed without the fix. The tester's script passes.
- **A longer lost history** took over 30 s, and each round began again at its first file, as a second tester found. A member now remembers the false files. No test in the suites lasts that long.
- **Cost.** Each such file is fetched once more.

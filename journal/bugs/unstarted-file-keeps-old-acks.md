# A run stopped during its check kept the last file's `--acks`

An independent model tester of publishing found it. Its resume was refused.

**Cause.** The file was emptied after the check.

**Fix.** It is emptied first.

**Test.** `publish::resuming::acknowledgements_of_another_run_are_never_kept`.

**Cost.** A run that refuses its file has emptied `--acks` too.

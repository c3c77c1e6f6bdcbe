# A power cut brought back the last run's `--acks`

An independent model tester of the clients found it. The resume exited with 0, and yesterday's lines stood for today's rows.

**Cause.** The emptying was not synced, and only the number of lines was checked.

**Fix.** It is synced before the stream is opened. A resume also compares the last line's `seq` with the exchange's, while that is kept.

**Test.** `publish::resuming::nothing_is_published_until_the_emptying_of_acks_is_on_the_disk`, and `acknowledgements_of_another_run_are_never_kept`.

**Cost.** One fsync.

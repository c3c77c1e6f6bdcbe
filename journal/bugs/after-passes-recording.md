# `--after` left a gap in a recording after a power cut

- **Found by** an independent model tester of the clients' fixes.
- **How it showed.** The reader had kept results whose proofs were not yet synced, and the next run began after them.
- **Cause.** Nothing tells `watch` when its reader makes a result durable.
- **Fix.** A run first records, without printing, the results between the recording's last and `--after`. A client of its own does that, so the first printed `SELECT *` is still a whole window.
- **Test.** `nor_has_it_if_the_reader_has_kept_results_whose_proofs_were_lost` in cli/tests/commands/outputs.rs, in place of an expected failure.
- **Cost.** A run whose `--after` skips far ahead of its recording prints nothing until it has recorded what lies between. If that history is gone, it says so and goes on.

An independent model tester of subscribers found that the gap stayed if the query was respelt, since its last result was looked up by its text. It is now looked up by its meaning, as `verify` does, and the test respells one query.

# A node disowned its own pages after a stint

- **Found by** an independent model tester of the history store.
- **How it showed.** A relay caught up across a cold start of the exchange and was killed. At its next start it set aside all its pages after the stint's first. If it had the only copy, `recover` did not end, and `--without` lost acknowledged trades. An archive did the same after an upgrade from 0.4.0, or with a damaged `lineage` file.
- **Cause.** The rule of [proven files](../proven-files.md) trusted the folder's record of stints, which can be older than its files.
- **Fix.** Before files are set aside for their stints, the folder follows the chains of page digests and of heads from the forest's head, backwards and forwards. The files on those chains stay in use. A file that is already set aside ends a chain.
- **Not built.** Storing the record first does nothing for folders of 0.4.0. Trusting every list of stints that extends the record is wrong, since a restore extends it too.
- **Test.** `a_replay_goes_on_past_a_stint_that_the_record_lacks` and `a_start_keeps_the_files_that_its_head_proves_past_a_stint_that_the_record_lacks` in forest/tests/histories.rs. Both failed without the fix.
- **Cost.** A folder whose record is out of date reads its page files since the stint once more. That time was not measured.

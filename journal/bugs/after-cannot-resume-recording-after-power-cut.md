# After a power cut, `watch --after --record` could not run again

- **Found by** an independent model tester of suspected faults.
- **How it showed.** With one unsynced page left as zeros, every later run exited with 2.
- **Cause.** Without a cursor the whole file counted as synced, although nothing synced it before the run's end.
- **Fix.** A recording syncs when it is opened and after each 4 MiB. A page of zeros is cut off within the last run's last 4 MiB, and is damage anywhere else.
- **Test.** `a_page_of_zeros_is_cut_off_only_where_it_may_never_have_been_synced` in client/tests/record_file.rs.
- **Cost.** One sync for each 4 MiB of proofs, which a result waits for. It was not measured.

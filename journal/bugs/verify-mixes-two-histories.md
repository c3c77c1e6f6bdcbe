# `verify` proved a sum that was true in no history

- **Found by** an independent model tester of suspected faults.
- **How it showed.** Parts of one `DURING … EVERY` from before and after a rollback, joined with `cat`, gave a volume of 17. The two histories had 7 and 10.
- **Cause.** Parts were gathered by epoch alone.
- **Fix.** Each part must hold in the history of the latest. The file's stamps and delegations show where histories part, and what they do not show is not shared. A part that is proven again in a later history replaces the earlier.
- **Test.** `the_parts_of_an_interval_count_only_if_they_are_shown_to_be_of_one_history` in core/tests/proofs/recordings/splices.rs.
- **Not taken.** Requiring equal marks. A day's bars through one plain restart would then have proven nothing.
- **Cost.** Parts of unrelated runs with two restarts between them are refused, although they may be of one history.

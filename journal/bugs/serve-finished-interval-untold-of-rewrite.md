# `serve` did not tell a reader that its finished interval was lost

- **Found by** an independent model tester of the fixes to `serve`.
- **How it showed.** A resume after the last part got status 204, although a recovery had given that part up.
- **Cause.** With no result left, the id's history was never checked.
- **Fix.** A client checks it first, as `watch` does.
- **Test.** `a_result_of_a_lost_history_is_given_to_no_later_reader` in cli/tests/commands/serve/sharing.rs.
- **Cost.** Such a request takes a proof, and gets 503 in an outage.

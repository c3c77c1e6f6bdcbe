# An id of a timeline that the feed never had made `serve` blame honest relays

- **Found by** an earlier model tester of `serve`.
- **How it showed.** The stream had `rejected` events and no result.
- **Cause.** Every true proof was of an earlier timeline than the id.
- **Fix.** While a fresh result shows the present timeline, a later one gets status 400.
- **Test.** `an_id_of_a_timeline_that_the_feed_never_had_blames_no_relay` in cli/tests/commands/serve/sharing.rs.
- **Cost.** None.

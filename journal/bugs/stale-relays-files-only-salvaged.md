# What a stale relay held within a gap went only to `salvage`

- **Found by** the developers, who listed it as a known issue, and by a model that attacked the argument for leaving it.
- **How it showed.** A relay had stopped long before the disaster, or the only later relay died between two of its files. The stale relay's whole files reached no member. So did the archive's, if it was the older of two own relays.
- **Cause.** No hash leads from the newest head across a gap. The earlier argument was that a history which was given up, or a stolen key, gives files that look the same.
- **Where that argument fails.** Stints now show whether a relay's checkpoint is of this history. And the newest head is itself taken on a signature alone, so whoever has its key gains nothing by forging an older one.
- **Fix.** Once every relay has denied the files that can be proven, a member fetches the checkpoint of each relay whose last page lies in the gap. It takes that page if the checkpoint is of the same history, and is under the newest key or comes from an own relay. The page proves the files before it.
- **Not chosen.** Taking history back through the log from each relay in turn, oldest first. That costs every recovery a step for each relay that lags, and lets a liar ask for many.
  Fetching all summaries before any trades, so that a dying relay leaves no gap in them. If it is the only relay, that saves fewer trades.
- **A wrong guess.** The first form also asked relays whose last page could be proven already. A relay that stalled then held up a recovery, and `restores::relays_that_stall_hold_up_no_other_that_hands_history_back` failed.
- **Test.** `doubts::salvage::the_members_take_what_a_relay_which_stopped_long_ago_holds_under_the_newest_key`, `and_under_any_key_if_that_is_the_older_of_two_own_relays`, and a new check in `doubts::histories::files_that_it_has_handed_over_stay_although_that_leaves_a_gap`. All three failed without the fix.
  The scene `trades_inside_a_gap` now changes the key, so that it still checks `salvage`.
- **Cost.** A recovery across a gap fetches one more checkpoint for each such relay, and waits for it as for a file. A stale relay whose stints show a second history under the newest key now stops the recovery until the operator chooses.
- **Left.** Another company's files under an earlier key. An honest relay that stopped before a rotation, and a thief of the old key, hand over files that differ only in trades which nothing else records.
  An [open page](open-page-dropped-at-a-gap.md) also stays in `salvage`.
- **It broke the step back.** The leader takes a stale relay's files before it steps back to that relay. If the relay's head ended a page, that page's trades then passed for later ones, and the gap stayed.
  A test failed once under load for this. `doubts::histories::nor_if_the_other_relay_ends_with_a_page` failed without the fix, which counts only the pages after that head.
- **It emptied `salvage`.** An independent model tester found trades that the members had taken, and that no query could prove across the gap. They were thus harder to read than before. `recover` now copies them to `salvage` too, by one new order.
  The first test above failed without that. Members remembered those pages [only until they restarted](restart-empties-salvage.md).

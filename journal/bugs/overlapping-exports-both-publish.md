# Two runs that waited for the exchange both published one report

- **Found by** an independent model tester of publishing.
- **How it showed.** A job exported the same trades under a title with the time, and ran `--resume` twice during an outage. 1,000 rows became 2,000 trades.
- **Cause.** The exports had different names, and each run looked for a like stream before the other had a row.
- **Fix.** A run locks its path's note from before it looks until its first row is acknowledged. The next then sees what it would have seen after it.
- **Fix for other paths and machines.** A run that takes its file for new surveys again once its own stream is open, so of two the later sees the other. An empty stream counts as a rival if its name shows the same trades or
  text, or samples that the file has. A rival gets a few seconds, by the order of the names, to publish a row, and is then taken from its writer. The file is compared with whatever has rows by then. A note of an empty stream gives no right to start at row 1.
- **After review.** A second model tester found that the first version trusted such a note if its run had no `--resume`, so a rival that was stopped and then resumed doubled its rows. Trusting none removed a state from the notes.
  Files without trades also took each other for rivals, and now look for none. Each has a test that failed before.
  At 200 ms from the exchange, two runs often stopped each other within a fixed second. The wait now grows with the time that a survey takes. Its test checks only that arithmetic, and the tester's script the rest.
- **Tests.** `publish::overlapping`. Four fail on the program before the fix. In 45 races of two or three real runs, with stalls and kills, 37 were doubled before and none after.
- **Left.** An empty stream shows only its name, which has no room for more. So a rival is missed if its file gives no samples, as one that often repeats itself does, or if the later run's file has under half of them, as a much
  shorter export does. `known_issue_nor_do_they_follow_an_export_of_another_path_that_only_begins_alike` shows it.
  Stopping a rival takes a second seat, so a run in a publisher's 64th waits for another stream to end: `known_issue_a_run_in_the_last_seat_gets_past_a_dead_rival`. Giving up its own seat meanwhile would hide that it was stopped itself.
  A path's note stops its empty stream's writer even if that is the same file, moved and resumed, since it cannot be told from a dead one: `known_issue_a_run_of_other_trades_is_left_alone_although_this_path_s_note_names_it`.
- **Not built.** Taking every empty stream for a rival, or one lock for the publisher, would make parallel backfills stop each other or start one by one. An exact rule at the exchange needs a new kind of log entry.
- **Cost.** A run takes over from another of its path only once that has had a row acknowledged, or has ended. A new file costs one more survey, and up to two more readings while other runs are starting. If a rival's first row
  comes just as it is stopped, both runs fail, and the rival's `--resume` goes on.

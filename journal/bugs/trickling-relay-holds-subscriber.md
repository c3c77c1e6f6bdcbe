# Three bytes a second, or a mere lag, kept a subscriber from the honest relay

- **Found by** an independent model tester of lying relays.
- **How it showed.** A subscriber on a stream had steps of over 130 kB, and a home that was 6 s late or sent one byte of an endless frame every 0.3 s. It asked the honest relay over 30 times in 45 s, and dropped each answer unchecked.
- **Cause.** A candidate was passed over if its first bundle had at most two steps and home was active. Bundles are cut by size, a stream never says that more follows, and any byte counted as activity.
- **Fix.** Only a verified update of that query shows that home goes on. A bundle on a stream that is large enough to have been cut counts as one with more to follow. The same mistake gave a candidate only a second to answer while home was in the middle of a frame. That time now grows with the wait for a verified update.
- **Test.** `a_late_home_is_left_although_steps_are_large` in sim/tests/subscriber/progress.rs.
- **What failed.** Comparing the two only once the candidate was in the middle of a frame too made a first window on a slow link take 15 s in place of under 14.
- **Cost.** If all relays are equally late, a subscriber with steps of over 13 kB moves among them at the pace of its search.

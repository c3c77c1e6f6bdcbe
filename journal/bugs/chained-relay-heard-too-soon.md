# A restore took a relay's answer for final while it was catching up inside its site

**Found by** an independent model tester of the operator's tools. The listed relay was started empty, as the nodes advised, and followed another of its site that had everything. The nodes signed on its first answer, and one interval verified as 1,000 trades and as 0.

**Cause.** Any answer counted, and the exchange cannot reach a relay that no list names.

**Fix.** The exchange now asks for a `FinalReport`. A relay with such an upstream declines while it has no link to one or is behind, and until nothing has arrived for 3 s, or 20 s if it lacks files (`feed/src/follow/chained.rs`). That counts as silence, though its head is noted.

**Test.** `doubts::a_relay_is_not_heard_until_it_has_caught_up_within_its_site`.

**Wrong guess.** The first form of own-relays-move-stale-relay-on.md kept such a relay behind too, which would have hidden its upstream's history from the restore. It now catches up, and only puts off deleting.

A model that read the fix found two more: a relay with no link yet passed for final after 3 s, and any failure of that call passed for a relay of 0.2.0. Only a clean end of the stream does now.

**A second bug.** A chained relay that catches up leaves the checkpoint that alone proves its files, if they lie between two gaps. Staying behind would hide its upstream's newer history, and it cannot know which the restore needs.
Its trades now need no checkpoint: see one-bad-summary-loses-all-since-backup.md. `doubts::so_they_are_if_it_follows_an_unlisted_one` was the expected failure, and passes unchanged.
Its summaries of that time stay a gap. Keeping and serving the old checkpoint would save those too, for a new file and a new call; that was not built.

**Cost.** A start from cold takes its full 3 s if such a relay has just started.

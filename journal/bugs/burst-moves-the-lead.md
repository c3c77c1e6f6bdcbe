# A publisher's burst can move the lead to an equal line, which stays

**Found by** the model that built [the trials](../narrow-leader.md).

**The runs that look alike to a single trial.** In one, the leader's line carries 2 MB/s and another member's 8. In the other the lines are equal, and the publisher's old connection is slow to grow.
Through a whole trial the leader sees the same two rates, and a publisher that feigns can keep them so for ever.

**Why it stays.** A second trial, against the leader, would tell the honest cases apart. I built it: once a member had won, the publishers padded the leader for as long again and 400 ms more, and the lead stayed if the leader's intake grew by half.
It delays every needed hand-over while trades are already late, to save a needless one that loses nothing, so I removed it.

| `acks --slow link --leader --round-trip 0`, two runs each | Another led after | Acknowledged, p99 |
|---|---|---|
| One trial | 1.34 and 1.41 s | 1.07 and 1.07 s |
| Two trials | 2.02 and 1.96 s | 1.61 and 1.88 s |

Those are development builds on three cores of a busy machine. I could not measure the gain: four runs of 24 s, with bursts from 5,000 to 250,000 trades a second over 40 ms and 0.5% loss, had no winner of a first trial.

**A fix left to try.** A model that attacked this argument noted that it shows no impossibility: a fix existed, and was removed for its speed. Moving the rows to a fresh connection to the leader when the trial starts might tell the cases apart with no delay.

**Test.** `known_issue_it_stays_if_a_new_connection_to_the_leader_would_be_as_fast` in `consensus/trials.rs`.

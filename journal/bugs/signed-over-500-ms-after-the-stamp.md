# Some faults delay a signature for over 500 ms after the trade's stamp, which stays

**Found by** independent model testers. One of them measured real processes on a busy shared machine, with two runs of each case.

| Case | Longest time from stamp to signature |
|---|---|
| No fault, or any tested fault of one follower | 118 ms |
| The leader stops cleanly, loses 5% of packets, or has a slow clock | 128 ms |
| Each of the leader's syncs takes 300 ms | 179 ms |
| The leader is killed, paused or cut off | 414 ms |
| A burst of 400,000 trades/s, and the same while the leader is killed | 234 ms, 486 ms |
| The leader is heard, but hears no member | 650 ms |
| A burst of 1,200,000 trades/s | 1,147 ms |
| All members are killed and restarted | 1,502 ms |
| Both followers pause for 3 s | 3,385 ms |

An acknowledgement always follows the signature, so the promise holds if it is counted from there.

**An outage of the majority has no fix.** A trade is committed just before it. In one run, two members had signed and acknowledged it. In the other they had not yet. A majority that returns without the leader can have the same logs in both, so it must sign the trade with its old stamp.

**A deaf leader was left as it is.** Its followers campaign only after it has noticed and fallen silent. Even noticing at the end of its lease would take 150 ms, to which the election adds up to 300 ms and the epoch 100 ms.
Giving way that early also makes an election of every short stall. It was not tried again.

**A burst beyond the processors** could be held back before it is stamped. That would only move the wait to the publisher, and was not tried.

**The late control of `starved_members_sign_late`.** The control also puts all three members on one core, so other programs can starve them. With 0, 4 and 12 foreign busy loops on that core, it signed up to 0.18, 0.28 and 0.69 s late, in one run each on a development build.
The run that took 0.68 s had a load of over 100, so that is the likely cause. It cannot be shown afterwards.

**Test.** That scene is expected to fail.

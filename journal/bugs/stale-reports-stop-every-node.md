# A survivor recorded a head that lost members had reported, and every node stopped for good

- **Found by** the audit's restore beside a survivor, in 3 runs of 3 on a release build. A debug build was too slow to show it.
- **How it showed.** The two restored members elected the survivor, and all three exited with "its head for epoch 805 is not the one that the log records". Nothing wrong was signed.
- **Cause.** The survivor had been paused. On waking it read the heads that the other two had reported before their disks were lost, and these stood until their connections timed out, a second later. Elected within that second, it recorded their majority's head, and sealed the same epoch empty.
- **Fix.** A new leader forgets all reports and calls the members again, so each report that it counts comes from a run that was alive in its term.
- **Test.** The audit, which CI runs with that seed. `reports_from_before_a_leader_asks_anew_decide_nothing` in exchange/src/agreement.rs covers only the forgetting.
- **Wrong guesses.** A deadlock, since the logs simply ended; then the taking back of history, which had not begun.
- **Not taken.** Dropping a report when its connection ends: after a loss of power that takes the same second.
- **Left,** by an independent model's reading. A leader that was paused for under its lease may record its successor's reported head before it learns of the new term. If the other disks are then lost before that entry is replaced,
  the nodes stop likewise. Recording nothing beyond the leader's own sealed epochs should close that. The model of heads has no report from a lost log, and so covers neither case.
- **Cost.** A new leader's first record waits one more round trip, or a new connection. It was not measured.

# A restore from before a replacement went on without the new member, which had the log

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** Exchange-3 had replaced exchange-2 since the backup, and alone kept its disk. The other two and the old member were restored, and signed again the epochs of 500 trades that no relay held, while exchange-3 ran beside them.
  `members replace 2 3` then succeeded, and made a voter that never signed or that panicked.
- **Cause.** A starting node asked only those whom its configuration, a log or a leader named. And a log of an earlier generation is set aside only at a start, which admitting a node did not check.
- **Fix.** Every node that follows no leader tells its members of each other, four times a second. One that has lost its log, and finds no running majority, waits 2 s for such calls. It then waits for whoever has once shown it a later log.
  A leader refuses to admit a node whose log may conflict with its own, and says to restart it.
- **Tests.** Those in exchange/tests/exchange/successors.rs, which failed before.
- **Left.** Restored members cannot wait for a new member that is down, since nothing that they hold names it. Relays learn of members, but unsigned, and not at all behind the operator's own. The manual says to start it first, and the last of those tests is expected to fail.
- **Cost.** A restore takes 2 s longer, and so does any start from cold with an empty disk among the members. It is not in the model of the floor, which the change only makes wait longer.

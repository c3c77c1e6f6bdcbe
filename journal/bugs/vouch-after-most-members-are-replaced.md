# A restore never ended once most of the backup's members had been replaced

- **Found by** an independent model tester of the operator's tools. Two members of three were replaced since the backup, and all present ones were restored and vouched for, as the manual allowed. They waited for a leader for ever.
- **Cause.** The restored log's voters are the backup's. `--vouch` gives a floor, and makes no voter.
- **What was done.** A vouched node goes on only once a majority of its log's voters answers. Until then it names the silent ones and their addresses, and says to restore them. The manual says so too.
- **Still open.** Those addresses must be had again. Going on without them means forcing a membership into the log outside Raft.
  The nodes cannot work one out safely, since a node that was only prepared looks like one that had joined, and two that counted differently could both sign. It needs the operator's list, and so a new option of `restore` and its model. That was not built.
- **Tests.** The last two in exchange/tests/exchange/successors.rs. One follows the advice, and the other is expected to fail.
- **Cost.** None.

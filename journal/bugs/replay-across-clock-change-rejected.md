# A replay across a change of clocks had an honest relay rejected

- **Found by** an independent model tester of proofs.
- **Cause.** The subscription begins anew at the change. If its window starts where an update for the old cursor does, that update was judged by the new schedule.
- **Fix.** A relay that was asked before a query began anew is left without blame if it sends what fails. Nothing is accepted that was not before, and a liar is blamed once it is asked again.
- **Test.** `sim/tests/subscriber/timetables.rs`.
- **Not taken.** A relay could stop at the change, but a second relay's late copy of an earlier update can collide in the same way.
- **Cost.** Such a replay connects once more.

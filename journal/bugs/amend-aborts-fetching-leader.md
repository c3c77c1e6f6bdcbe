# A valid file of amendments aborted a leader that fetched history

An independent model tester of amendments found it. A model reviewer of the design predicted it too. The leader stopped with `sequence numbers have no gaps`.

**Cause.** The race in [the search for a trade's epoch](repeat-brings-back-busted-trade.md) opened the wrong epoch, and the round expected the trade in it.

**Fix.** The search is right now, and a trade that a round cannot find or restate is a refusal. The leader also builds each round's records into empty logs before it commits them. The forest first did that after the commit, where a failure would stop every member at every replay.

**Not chosen.** Checking in `Replica::amend` would change how stored logs replay.

**Test.** `restate::a_file_that_arrives_during_a_search_never_gives_a_later_epoch` in the forest, which searches while 150 files arrive, newest first.
No test failed when the leader left the check before the commit out. `amending::round::tests::files_of_another_history_give_a_refusal_and_no_record` now does, and a round can be had only through that check.

**Cost.** Each record is encoded and hashed once more on the leader.

# A repeated correction brought a busted trade back

An independent model tester of amendments found it. While a leader with a new disk still fetched history, a correction that the feed had already was signed again, after its trade's bust.

**Cause.** `View::epoch_of` passed over missing files, and took its find for certain if the epoch before was readable. When that epoch's file arrived during the search, the answer was too late, so the round read too few earlier amendments. The same short list would have restated the bars of another trade of that epoch wrongly. A second place had the same mistake: for an expired trade, amendments were read from the oldest page file on the disk, and not from the oldest that is kept.

**Fix.** The search only proposes an epoch. Signed counts on both sides, or the trade itself, confirm it, and otherwise the search goes on. Each answer is thus a fact about signed history, or an error on which the round waits. The round also remembers from which epoch it has read amendments, and restates no earlier epoch.

**Not chosen.** Locking the store for a round would hold up the fetching that the round waits for.

**Test.** `restate::a_file_that_arrives_during_a_search_never_gives_a_later_epoch` in the forest, which searches while 150 files arrive, newest first.

**Cost.** None.

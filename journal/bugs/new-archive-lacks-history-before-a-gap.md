# A new archive never fetched the history before a gap

**Found by** an independent model tester of backups. The members held it, and `status` passed.

**Cause.** No hash proves the last page before a gap, and the feed's connections do not authenticate a member.

**Fix.** A member signs that page for the archive with the feed's key, together with the present stint. The page then proves all earlier files.

**Test.** `archive::it_fetches_the_history_before_a_gap` in the feed's suite.

**Left.** The archive holds those files, but [may be unable to prove them](archive-refuses-history-before-a-gap.md) to a subscriber.

# A page that was damaged as it was written was never fetched again

- **Found by** two independent model testers, of relays and of history.
- **Cause.** The scan for missing files leaves out pages that are still in memory. When a page left memory, only its trades were looked at.
- **Fix.** The filler itself looks at both files of each page that has left memory, by its own view. The writer's look could come before the filler had that view.
- **Test.** `feed/tests/network/waits.rs`. **Cost.** None.

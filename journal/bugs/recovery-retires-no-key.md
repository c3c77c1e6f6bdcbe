# After a recovery, a lost disk's key forged results

**Found by** an independent model tester of the known issues. Whoever had the lost disk and one listed relay gave fresh, false results to a subscriber with the newest `feed.toml`.

**Cause.** `recover` left `lowest_serial` as it was.

**Fix.** It retires the earlier keys as `keys rotate` does, and keeps the former file for old recordings.

**Test.** The helper with which the command's tests recover checks `lowest_serial`.

**Cost.** Recordings from before a recovery verify only with the former file.

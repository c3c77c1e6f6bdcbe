# Relays that crashed as the exchange lost its disks lost their last epochs

**Found by** reading the fix in restarted-relay-hangs-restore.md. An independent model tester of the operator's tools then showed that with 50,000 symbols the loss was 31 s, and not one page.

**Cause.** The open page was stored only after a second of stillness. And a relay started at its last stored checkpoint, which with many symbols is minutes old, and ignored the later files on its own disk.

**Fix.** Each epoch is appended to one of two files as it comes, before its head is (`feed/src/follow/journal.rs`). A start replays the relay's own trades files and then those (`Forest::replay`). A jump stores its checkpoint at once.

**Test.** `restarts::a_relay_that_is_killed_while_the_feed_moves_starts_where_it_was` in the feed's suite.

**Still open.** Those two files are not synced, so a loss of power at every relay can take their newest two pages (`known-issues/relays_lose_power_with_exchange.py`). A sync for each epoch would double what relays write to their disks, and still not close it:
the exchange acknowledges before any relay has the epoch, and must not wait for machines that it does not trust.

**Cost.** One more copy of each epoch into the page cache. A start rebuilds those pages before it listens, where it used to fetch them afterwards.

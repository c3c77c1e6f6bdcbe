# A relay that had just started passed for an empty one, and could delete what a restore needed

- **Found by** a test that failed 2 runs of 120 on busy cores: `a_stale_relay_that_another_feeds_deletes_nothing_until_the_feed_moves`. It was not run on real processes.
- **How it showed.** A stale relay caught up from another while the feed stood still, which [deletes its oldest files](own-relays-move-stale-relay-on.md).
- **Cause.** The rebuilding thread published what the folder held, while the links were already dialling. If an upstream answered first, the check before a catch-up saw no archive, and let it pass.
  In that moment the relay also told callers that its files were missing. With `--max-disk` the moment lasts as long as measuring the folder takes.
- **Fix.** The first view is published before any link is dialled or any call taken.
- **Not chosen.** Giving that check the archive itself, which would have left the false denials.
- **Test.** `restarts::nor_if_it_hears_the_other_before_it_has_shown_what_it_holds` in the feed's suite, which failed at once.
- **Cost.** A relay with `--max-disk` listens that much later.

# `keys rotate` after a restore dropped trades, or used a serial twice

**Found by** two independent model testers, who changed the key just after a restore, as the manual said. Trades that running relays held were signed away. A moment earlier, the new key got the lost key's serial,
and every relay refused the feed (rotate-after-restore-reuses-serial).

**Cause.** The leader committed a key while it was still hearing the relays, and heads under an earlier key are ignored.

**Fix.** The leader refuses a key until it is current with a majority that is free of doubt, and refuses a serial that a relay has shown. The command waits 30 s for that.
Giving up another history, withheld or forked, takes `--give-up-other-history`.

**Tests.** `doubts::a_new_key_waits_for_the_relays_and_then_follows_the_lost_one`, the refusal in `restores::silence_only_delays_a_start_…`, and the model's `RotateAtOnce`.

**Cost.** A script that ends a fork with `keys rotate` needs the flag.

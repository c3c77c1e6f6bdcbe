# A restore could not take back a checkpoint that took over 30 s

**Found by** a model that worked on relays with millions of symbols, by reading. The only way on would have been to give that history up.

**Fix.** The limit grows by 100 µs for each symbol in the relay's signed head. **Test.** None: it was not reproduced, and would take minutes.

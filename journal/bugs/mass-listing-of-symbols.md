# One publisher's listing made everyone 13 to 35 s late

Found by an independent model tester, with 500,000 trades in as many new symbols.

**Cause.** A new symbol takes about 20 µs to sign, and an epoch admitted 50,000, so the signing thread fell seconds behind for everybody.

**Fix.** `listings.rs` lets 4,096 new symbols be unsigned at a time, or one batch if it has more. A connection waits for that before the common queue. Each may have 32 of its own, so an ordinary publisher's
new symbol does not queue behind a lister. What the log accepts is unchanged, so old logs replay as before.

**Test.** `crowding::a_mass_listing_waits_for_signing_and_another_publishers_new_symbol_does_not`. Before, all 20,000 went in one epoch.

**Not taken.** A fixed rate of 10,000 a second, which is too much for a slow machine and needlessly little for a fast one.

**Cost.** A listing takes at least an epoch for each batch of some 6,000 symbols. The leader looks up every trade's symbol once more.

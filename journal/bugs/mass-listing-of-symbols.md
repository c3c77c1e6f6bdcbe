# One publisher's listing made everyone 13 to 35 s late

Found by an independent model tester, with 500,000 trades in as many new symbols.

**Cause.** A new symbol takes about 20 µs to sign, and an epoch admitted 50,000, so the signing thread fell seconds behind for everybody.

**Fix.** `listings.rs` paces *cold* symbols, which are new or have not traded for a page or two. Each publisher may have about 7,000 unsigned, or one batch if it has more, and more where epochs or round trips
are longer. Its new symbols also come at only 10,000 a second, after a burst of 50,000. A connection waits for both before the common queue, but may have 512 of its own.
What the log accepts is unchanged, so old logs replay as before.

**Test.** `crowding::a_mass_of_new_or_idle_symbols_waits_for_signing_and_holds_up_no_other_publisher`. Before, a listing of 20,000 went in one epoch. It fails with no pacing, with none for idle symbols,
and with one queue for all publishers. Its first form passed with that last, since the other publisher sent too little.

**Wrong guesses.**

- That only new symbols cost so much. Publishing the same file again made the other publisher wait 12.7 s.
- That one queue would do for all publishers. An independent model tester showed an ordinary market's long tail waiting 15 s behind a lister.
- That idle symbols could have a rate too. The same tester showed 130,000 symbols at 20,000 trades a second held to half that for good, since those held back went idle. No test in the suite covers that, as it is a matter of speed.

**Cost.** Listing 500,000 symbols takes 45 s. The leader looks up every trade's symbol once more.

**What remains.** A page's end takes about 10 µs for each symbol that traded in it, and nothing bounds the symbols that are warm. So a publisher can load the signing thread by trading very many without pause,
as by any excess of trades, and several listers add up.

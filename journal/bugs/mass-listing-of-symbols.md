# One publisher's listing made everyone 13 to 35 s late

Found by an independent model tester, with 500,000 trades in as many new symbols.

**Cause.** A new symbol takes about 20 µs to sign, and an epoch admitted 50,000, so the signing thread fell seconds behind for everybody.

**Fix.** `listings.rs` paces *cold* symbols, which are new or have not traded for a page or two: 10,000 a second after a burst of 50,000, and at most 4,096 unsigned, or one batch if it has more.
A connection waits for that before the common queue. Each may have 32 of its own, so an ordinary publisher's new symbol does not queue behind a lister. What the log accepts is unchanged, so old logs replay as before.

**Test.** `crowding::a_mass_of_new_or_idle_symbols_waits_for_signing_and_another_publishers_new_symbol_does_not`. Before, all 20,000 went in one epoch.

**Wrong guesses.** That only new symbols cost so much: publishing the same file again made the other publisher wait 12.7 s. And that a bound on the unsigned ones is enough: about 100,000 then came
in a page, whose end took a second.

**Cost.** Listing 500,000 symbols takes 45 s. Between members 200 ms apart the bound on unsigned symbols allows only about 5,000 a second. The leader looks up every trade's symbol once more.

**What remains.** A publisher that trades tens of thousands of symbols in every epoch, without pause, keeps them warm, and can load the signing thread as any excess of trades can.

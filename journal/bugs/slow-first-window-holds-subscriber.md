# A relay could draw a first window out, and no other was asked

- **Found by** an independent model tester of lying relays.
- **How it showed.** An hour's window came in true pieces of 12 s, ten a second. No other relay was asked for 30 s, and a day's window would have taken 14 minutes.
- **Cause.** Each piece earned a hundredth of its span, with no ceiling on the sum.
- **Fix.** Pieces hold off the search for at most 5 s from the first.
- **Test.** `a_first_window_that_is_drawn_out_is_fetched_elsewhere` in sim/tests/subscriber/progress.rs.
- **Cost.** An honest first window that takes over 5 s has a search beside it, and may be finished by another relay.

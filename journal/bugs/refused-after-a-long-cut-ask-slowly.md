# Subscribers whom a nearly full relay refused after a long cut stayed stale for up to 30 s

- **Found by** measuring the known issue of [refusals after a cut](refusals-after-trouble.md).
- **How it showed.** By stream, after a cut of 30 s, three simulated relays with 110 seats for 100 subscribers each had the last back after 18 s. With 101 seats it took 31 s, and with plenty 3 s.
- **Cause.** Old connections hold the seats until their subscribers get in somewhere. The cut had used up each search's two rounds, so a refused one asked again only every 5 s.
- **Fix.** The rounds start afresh when another relay has no seat just as a silence ends. The figures are now 3.1 and 4.5 s. On six far seeds with 101 seats the worst fell from 29 to 3.7 s. A cut of 8 s gains nothing.
- **Test.** `those_whom_nearly_full_relays_refuse_after_a_long_cut_soon_ask_again` in sim/tests/subscriber/exits.rs.
- **Tried.** A refused subscriber reset its old connection and dialled home again, to take its own seat back. That was as quick, and helped after 8 s too. But where joiners waited for seats, they took those of 3 to 15% of the subscribers for good.
- **Cost.** A relay that stays full after a cut gets a connection a second from each whom it refuses for half a minute more, as it does after a short cut.

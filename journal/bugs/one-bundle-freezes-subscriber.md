# One message froze a subscriber for 40 s

- **Found by** an independent model tester of lying relays.
- **How it showed.** A relay sent 170,000 short forged updates of a board in one bundle, each with 32 bytes that looked like a later stamp. There was no `stale`, no `rejected` and no move.
- **Cause.** A failed proof with such a stamp may be true of another history, so it is no error. The subscriber read on, and hashed the whole table for each. Waste was counted only by the frame, after it had been read.
- **Fix.** Waste is counted for each update as it is read. After three failures at one cursor, each takes a quarter of the allowance, so the relay is left after about eight.
- **Test.** `a_message_of_many_stamped_forgeries_is_not_read_to_its_end` in sim/tests/subscriber/forgers.rs.
- **Cost.** None. The relay is left, but not `rejected`, since no single update proves a lie.

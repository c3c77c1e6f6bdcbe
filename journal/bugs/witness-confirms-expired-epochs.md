# A witness confirms epochs that it never stored

**Found by** an independent model tester of the wait for witnesses. A trade waited for 30 s, and a witness that keeps 10 s then returned with a new folder. The trade was acknowledged, and a restore lost it.

**Cause.** A receipt's run begins after the last file that the relay still means to fetch, so it covers whatever is past the relay's retention. That lets `--resume` of an old stream go on under a leader that does not know what was acknowledged.

**Fix.** A receipt has two beginnings: that of what the relay holds, and that of what it either holds or will never get. Only the first confirms.
Members tell each other what has been confirmed, so an old stream resumes under any leader while the archive is down. If none remembers, as after a cold start or an upgrade, an epoch is released once every witness gives the second word for it.
By then a timely copy would have expired too, so the trade is as safe as if it had never waited.

**Not chosen.** An entry in the log for what has been confirmed is a new format, and says nothing of streams from before the upgrade. Having the witness fetch the epoch would only make it delete the epoch a moment later.

**Tests.** `doubts::custody::a_witness_confirms_nothing_from_before_its_retention` and the scene `witness_confirms_expired_epochs`, which both failed before. The first also resumes after each member has restarted. `a_stream_that_has_expired_at_every_witness_resumes_after_a_cold_start` is the honest case.

The first test failed once under load. It waited for one later trade to be confirmed, and its witness keeps only 0.64 s, so a slow start probably let that trade expire too. It now tries further trades until one is confirmed.

**Cost.** One field in a receipt, and one question a second between members. Trades that have waited for longer than one witness's retention wait for all the others.

The same tester showed [a rollback to before the first witness](minority-of-relays-confirms.md), and [one beside an erased witness](erased-witness-hides-a-rollback.md).

# `probe` rated a relay that served nobody new as always on time

- **Found by** an independent model tester of `serve`.
- **How it showed.** A relay that held nonces back had 6,072 of 6,072 epochs on time.
- **Cause.** The probe kept one subscription for as long as results came.
- **Fix.** It subscribes anew every 30 s, and the old subscription counts only until the new one delivers or fails. That also covers a full relay and an expired certificate.
- **Test.** `a_relay_that_serves_nobody_new_is_blamed` in cli/tests/commands/probe.rs.
- **Cost.** Twice the open files, and one join for each subscription every 30 s.

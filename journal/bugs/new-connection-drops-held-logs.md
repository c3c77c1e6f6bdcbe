# A new connection made a subscriber fetch its logs of amendments again

- **Found by** an independent model tester of clients. No release had it.
- **How it showed.** After 440,000 busts, a first window on a line of 30 Mbit/s took 700 to 800 MB with three relays, and once had not come after 1,408 MB. One relay needed about 260 MB.
- **Cause.** [A relay is told of the held stretch](piece-locks-out-older-relays.md) only once it has sent a piece. That piece therefore builds on nothing, and such a piece may replace a stretch that is 512 epochs old. So each relay that a long search asked could drop all the logs.
- **Fix.** While logs are held, a relay's first piece only shows that it reads stretches. It is asked again, with the whole cursor.
- **Test.** `a_new_connection_costs_none_of_the_pieces_that_are_held` in core/tests/proofs/amendments/pieces.rs. The tester's script took 150 MB and 61 s, in one run.
- **Cost.** Each new connection still sends one piece in vain.
- **Superseded.** Relays of 0.4.0 are [no longer supported](../one-version-on-every-link.md), so a cursor now names its stretch to every relay.

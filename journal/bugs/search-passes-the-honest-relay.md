# Among late relays, a search could pass the only honest one

- **Found by** the simulator, whose list of misses excused it.
- **How it showed.** With 59 of 60 relays late, two or three subscribers in a few runs had not reached the honest one after 155 to 200 s.
- **Cause.** Traces showed two causes. A subscriber 270 ms away drew a cookie and never used it. It judged home's lateness against the quickest recent head, and all heads were late, so it took the slow cookie for a queue of its own. Others dialled the honest relay, and hung up 60 to 100 ms later because a late home had just delivered. That relay's turn was then lost for a round.
- **Fix.** Home's lateness is at least half of what the signed bound shows. A connection that is cut short beside a new, late home gives its relay its turn back.
- **Test.** `one_relay_of_sixty_is_honest` and `all_relays_but_one_slip_by_20_ms_a_second` in sim/tests/crowds/search.rs, with fewer lines in the list of misses.
- **Cost.** None was measured.

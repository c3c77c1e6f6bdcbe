# A batch that was stored and then lost got no `rewritten`

- **Found by** an independent model tester of the clients.
- **How it showed.** `watch` was killed while its command committed a batch, and a recovery gave that batch up. The guide's database kept two lost trades and dropped two real ones.
- **Cause.** The cursor had only the mark of the last acknowledged result, from before the branch.
- **Fix.** The furthest result's mark is stored before a command, a terminal or a Python program gets it, and a mark's end never moves back except at a rewrite.
- **Test.** `a_result_that_was_in_hand_is_told_of_even_if_it_is_lost_while_earlier_ones_come_again` in core/tests/proofs/forks.rs, and `a_reader_is_told_by_what_it_says_that_it_has_and_a_command_by_what_it_was_given` in cli/tests/commands/rewrites.rs.
- **Cost.** One more sync for each batch. A Python or terminal cursor syncs before each result, for up to a fifth of its time, which also cuts what a power cut repeats from a second to one burst.

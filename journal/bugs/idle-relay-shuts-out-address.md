# An idle relay shut an address out for four minutes after its line had recovered

- **Found by** an independent model tester of crowds.
- **How it showed.** Twelve subscribers of one address met a queue for 10 s, and eleven left. The next joiner from there waited 235 s.
- **Cause.** The address's score rose to 256, and fell by one for each clean mark, but not with time. One lease gives one mark a second.
- **Fix.** The score is forgotten 6 s after the last mark that met trouble.
- **Test.** `a_crowds_trouble_is_forgotten_once_its_line_is_sound` in sim/tests/subscriber/shared_address.rs.
- **What failed.** With 2 s, the door opened whenever merging had drained the queue, and a crowd overfilled a proxy's link.
- **Cost.** None.

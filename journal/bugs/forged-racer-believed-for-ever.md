# One forged racer was believed for ever

- **Found by** an independent model reader of the code.
- **How it showed.** In the simulation, a lone relay went on calling itself sparse. It would also never again have told a lone joiner that it was full.
- **Cause.** The count of racers faded only when the next one came.
- **Fix.** It is forgotten after 200 s without one.
- **Test.** `one_racer_is_not_believed_for_ever` in sim/tests/subscriber/greed.rs.
- **Cost.** None.

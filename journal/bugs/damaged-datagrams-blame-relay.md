# Two damaged datagrams got an honest relay blamed

- **Found by** an independent model tester of the whole system.
- **How it showed.** Two flipped bits, 3 s apart, had it reported as `rejected` and shunned.
- **Cause.** The second bad train within a lease counted as a lie.
- **Fix.** After the second, the relay is asked by stream, and blamed only for what fails there.
- **Test.** `damaged_datagrams_blame_no_relay` in sim/tests/subscriber/exits.rs. `a_proven_liar_is_shunned_unless_all_are` now expects that one further lease.
- **Cost.** A liar is reported two round trips later, and is left without a report if another relay is quicker or it takes no connection.

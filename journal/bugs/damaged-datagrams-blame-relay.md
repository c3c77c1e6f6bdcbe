# Two damaged datagrams get an honest relay blamed

- **Found by** an independent model tester of the whole system.
- **How it showed.** Two flipped bits, 3 s apart, had it reported as `rejected` and shunned.
- **Cause.** The second bad train within a lease counted as a lie.
- **Open.** A fix was tried and undone. After the second bad train it asked the relay by stream, and blamed it only for what failed there. But then a subscriber that cannot connect, or a liar
  that takes no connection, never led to a rejection or a shunning, which the audit's subscriber without TCP showed. An independent model tester also saw such subscribers turn stale.
- **To try.** Let the datagrams' evidence stand if the connection cannot be made.
- **Test.** `damaged_datagrams_blame_no_relay` in sim/tests/subscriber/exits.rs, which is expected to fail.

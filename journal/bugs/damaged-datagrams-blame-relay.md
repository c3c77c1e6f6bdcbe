# Two damaged datagrams got an honest relay blamed

- **Found by** an independent model tester of the whole system.
- **How it showed.** Two flipped bits, 3 s apart, had it reported as `rejected` and shunned.
- **Cause.** The second bad train within a lease counted as a lie.
- **Fix.** A bad train is forgotten once the first due result has moved on. If its repair is bad too, the relay is asked by stream, and judged by that. The trains count only if that connection fails,
  or brings nothing in 1.5 s and two round trips. The connection is kept for that long even if another relay has become home (`delivery/src/subscriber/blame.rs`).
- **What failed.** The first fix blamed only for what failed on a stream. A subscriber that cannot connect then never shunned a liar, which the audit showed, and it was undone.
  The check by stream would not have been enough by itself either: the tester's path carries no TCP.
  A later attempt asked for more repairs before it gave up. With two more, an honest relay was still blamed when 30% of datagrams were damaged. With six it was not, but four tests of liars failed,
  as a liar was no longer left or reported in time. It was dropped.
- **Test.** `damaged_datagrams_blame_no_relay` and the three after it in sim/tests/subscriber/exits.rs. `a_proven_liar_is_shunned_unless_all_are` expects the one further lease.
- **Still open.** Without connections, a damaged train whose repair is damaged too cannot be told from a lie. A checksum would tell chance from intent, but a liar could then spoil it on purpose, and it would be a new format.
- **Cost.** A liar is reported two round trips later, or 1.5 s without connections. It is left without a report if it answers the connection and another relay is quicker. One that lies and then repairs honestly counts as lossy.

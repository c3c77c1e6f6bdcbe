# Behind a tunnel's MTU, a subscriber of several queries turned stale again and again

- **Found by** an independent model tester of the clients, on a routed link of MTU 1,420. 0.2.0 does the same.
- **How it showed.** With no fault, results were up to 9 s old, joiners waited 14 s, and some changed relays every second.
- **Cause.** Two close losses of long datagrams make a lease use short ones, and only the last train was taken for the lost one. With several queries that was often another query's short train, or each first window's train took back part of the count.
  A trial uses short datagrams, so it won the search, and its new lease started again with long ones. The router dropped each train whole, since the kernel had not split it yet. The simulation let the short last fragment through, and so had never shown this.
- **Fix.** A request that lacks a query whose own train was long counts as such a loss, and the trains of the next 600 ms are short. A mark on that train is void, or a dozen such subscribers would cut the relay's rate.
- **Test.** `a_tunnel_that_drops_whole_long_trains_holds_up_nobody_with_several_queries` in sim/tests/subscriber/datagrams.rs. With real processes at MTU 1,420 and 1,280, no result is now over 0.1 s old.
- **Tried.** Counting the loss alone left up to 14 moves a minute, and joiners as slow. A lease of one query is unchanged: it finds the size after a move or two, and is never stale.
- **Still open,** from a second tester, and both in sim/tests/subscriber/known_issues.rs. Neither was attempted, since nothing is lost and each would add a rule to the search.
  At a round trip of 200 ms, where only the long datagrams of a train are dropped, a joiner of ten queries starts 5 to 7 s stale and moves about 12 times before it settles.
  Under an MTU of 1,280 no full datagram passes, but cookies do. So a stream is tried only after 16 steps, or about a minute.
- **Cost.** 24 bytes for each lease by datagram.

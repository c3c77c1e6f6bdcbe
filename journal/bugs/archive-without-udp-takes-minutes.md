# An archive without UDP took one to two minutes to reach

- **Found by** an independent model tester of deployments.
- **How it showed.** `watch` took 51 to 55 s for an interval that the relays had deleted, and 109 to 113 s beside a live query. Node took a second.
- **Cause.** The archive has every fourth step of each transport, and a stream gets one step after each round of the list.
- **Fix.** If the archive leaves a datagram unanswered, the next step connects to it.
- **Test.** `it_is_soon_reached_if_it_takes_no_datagrams` in sim/tests/subscriber/archive.rs.
- **Cost.** A lost datagram to the archive costs a connection.

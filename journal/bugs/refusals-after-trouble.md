# A relay refuses for seconds after trouble (open)

- **Found by** independent model testers.
- **After a cut,** a subscriber's old connection keeps its seat while it opens another, so a nearly full relay refuses some. Taking the seat of a silent lease was weighed and not built. That of any address would send away a paused reader
  for a stranger, and the subscriber's own is most often on another thread.
- **After heavy loss** the rate is at its floor, and a few leases give a round of marks only once a second. With 40 leases that lost 60% for 8 s, the simulated door stays shut for 7 s, and a joiner who was refused comes back after 10 to 24 s. With 200 it is 3 s and 5 s.
  The relay cannot know that the link has its capacity back except by trying.
- **Tried, after loss.** A clear round at a quarter above the rate of the last sure loss made the relay forget that loss, and so rise by a fifth a round. Over six seeds the door opened 0.7 s sooner, of about 4.
  The rest is the backlog, and the door's memory of the load. But under a crowd behind a policer, late results rose from 1.7 to 4.8% over nine seeds, so it was dropped.
- **Tried, after a cut.** [Taking one's own seat back](refused-after-a-long-cut-ask-slowly.md) lost seats to joiners. What was kept shortens the wait, and not the refusal.
- **Fixed: joiners who came back a minute later.** Relays that a user names get a round by stream, in case of a proxy, and a refusal there costs four times the pause. They got it even when each had refused by datagram.
  Of 20 joiners the last now gets in after 17 to 21 s on six seeds, against 29 to 61. `joiners_whom_their_only_relay_refuses_by_datagram_are_soon_back` in sim/tests/subscriber/exits.rs shows it. One that has only streams still waits up to a minute.
- **Tests.** Both are expected to fail, in sim/tests/subscriber/known_issues.rs.

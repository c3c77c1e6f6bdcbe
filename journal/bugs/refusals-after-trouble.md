# A relay refuses for seconds after trouble (open)

- **Found by** independent model testers.
- **After a cut,** a subscriber's old connection keeps its seat while it opens another, so a nearly full relay refuses some. Taking the seat of a silent lease was weighed and not built. That of any address would send away a paused reader
  for a stranger, and the subscriber's own is most often on another thread.
- **After heavy loss** the rate is at its floor, and a few leases give a round of marks only once a second. With 40 leases that lost 60% for 8 s, the simulated door stays shut for 7 s, and a joiner who was refused comes back after 10 to 24 s. With 200 it is 3 s and 5 s.
  The relay cannot know that the link has its capacity back except by trying, and a quicker rise was not attempted.
- **Tests.** Both are expected to fail, in sim/tests/subscriber/known_issues.rs.

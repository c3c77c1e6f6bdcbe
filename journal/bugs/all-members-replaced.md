# A relay stopped for good once every member that it knew was replaced

- **Found by** an independent model tester of the whole system.
- **How it showed.** The exchange ran on, and the relay's last result was 20 s old and more.
- **Cause.** A relay knew only its feed file's upstreams.
- **Fix.** It asks a linked upstream for the current ones: every 10 s, and every second while one has no link or no epoch comes. Each address that has gone gets a successor, which is dialled in turn with it and kept in `upstreams.txt`. The answer is not signed, and a false one cuts nobody off.
- **With `--upstream`** a relay at first learnt nothing, and members that feed only the operator's own relays did not name each other. So that whole network lost its feed. Such a relay now replaces those of its
  upstreams that it has seen among the members, and also asks members that it was not given. It keeps them in `members.txt`.
- **A relay that was away until all were replaced** can reach only other companies' relays, and a rival could name itself during an outage. So it takes only the exchange's signed [lineup](restore-ignores-unnamed-survivor.md), under a key no older than its newest head's.
  The leader brings that to listed relays, and one with no link asks a listed relay each second.
  A tester found that the first version moved relays to the members for good when their one upstream, an own relay in no `node.toml`, restarted. A relay that has only ever been answered by such relays now ignores the lineup.
- **A new feed file** that names none of the members that a relay knew makes it forget those. At first it then ignored the lineup too, taking the file's upstreams for own relays. An independent model tester showed that they can be members that have come and gone, and the relay then never had the feed again.
  It now starts as a new relay does, and goes by the lineup. Remembering every member instead would not have helped a relay that was away meanwhile.
- **Still open.** A relay that is new, or has a new feed file, and starts while its own relays in no `node.toml` are down, turns to the members, and stays until it restarts. It has then noted that upstream as a member, so it turns again at each later outage of that or of the feed. Its feed file then looks just like one whose members were all replaced, as the lineup names no former members.
  To ignore the lineup would leave the second kind with no feed at all. To go back whenever the given address answers would add a rule under which a retired own relay, with its old list, could draw relays to and fro. Neither was built, since nothing is lost or late.
- **Old nodes that still ran** held every relay, as an independent model tester of the exchange showed: they keep their links open, and their last lists name themselves. A relay without epochs now also asks the nodes on that list,
  and ends a link to one whose successor it knows. That tester also lost every relay by replacing an exchange's only member, which the lineup cures.
- **One replaced member that still ran** held relays even so, as two more testers showed: 7 of 10 after a stop of 5 s. Its link kept them from looking at the lineup, and its old list overwrote their successors.
  While no epoch comes, a relay that follows members now asks a listed relay for the lineup each second, and that outranks any node's answer. It does so only if that relay shows one, or an old lineup in its own folder could cut it off for good.
  A first version looked only when the linked node was not on its own list, which missed nodes that name themselves.
- **What that broke,** as the last of those testers showed. A relay whose feed file spells the members' addresses otherwise, as behind NAT, ends its sound links while the feed pauses, and is level up to 8.5 s late. It is still open,
  and has an expected failure. Such a member answers just as a replaced only member does, with the lineup's list and without the dialled address. The fix stays, since the old bug lasted until someone stopped the old node. With `--upstream` the links hold.
  By reading, an old lineup also outranks true answers where the leader can dial no listed relay, since a relay may ask itself.
- **Not taken.** Having the only member name its successor 5 s before it hands over, with relays asking every 2 s. That was written, and adds something only where no relay is listed.
- **Test.** feed/tests/network/successors.rs, where one had been expected to fail and two are, and exchange/tests/exchange/upstreams.rs.
- **Cost.** A new call in the feed's protocol, on which an older node hangs up harmlessly. Whoever can change an upstream's answers can have a relay dial another address while that upstream is down, or the feed stands still.

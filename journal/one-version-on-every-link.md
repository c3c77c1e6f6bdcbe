# One version on every link

This supersedes the order of upgrades in [logs-in-pieces](logs-in-pieces.md), where subscribers went first.

## The problem

Up to 0.5.0 no link said which release was at its other end, and each grew in a way of its own.

| Link | How it grew | What that cost |
|---|---|---|
| Publisher, member and operator | Fields were appended and read by `if_sent`, which existed three times and had 30 uses | Any field that could not be read became its default. That is unsafe for a right, or for a source's position |
| The same | Refusals were text | Programs matched six phrases to decide whether to retry |
| Feed | New kinds of call | A server hung up on one that it did not know, which looks like a crash |
| Subscriber | Flags, and then a revision in the counter's top bits | All eight flags were used, and a relay rejected any further byte |

Quotes, tokens, the latest result alone and the sources' progress all needed room, in both directions.

## The decision

Release 0.5.0 is the oldest peer that is supported. Relays upgrade first and one at a time, then all members together, then publishers and subscribers.

There is one mechanism, in `crates/protocol/src/extensions.rs`. Tagged values follow a message's fixed fields, so a peer of 0.5.0 is one that sends none, and needs no code of its own.
A macro turns a list of tags into a struct of options. Every known value is therefore decoded with its message, and no caller can forget to check one.
An unknown odd tag is skipped and an unknown even one is refused, so the author of an extension decides whether ignoring it is safe.

| Link | Its version | A peer that is too old |
|---|---|---|
| Publisher | The protocol that TLS negotiates, now 3. Members still accept 2 from publishers | Its greeting cannot be read, and the refusal names the upgrade |
| Member, operator | The same, and only 3 | It is told the order of the upgrade, in the form that every release reads |
| Feed | The preamble: `TPF2`, or `TPF3` before a hello with extensions | An unreadable hello or call gets the refusal *version* |
| Subscriber | The revision | It is refused at the door, once its address is proven |

## The options

These were weighed by reading, and only the chosen one was built.

- **A new preamble for subscribers, `TPS3`.** Every relay would have carried two decoders and a second set of offsets in its packet filter. Any changed packet also acts as a new seed for the simulator's sweep.
  Appending changed no byte of a subscriber that needs no extension.
- **Protocol Buffers.** It would have replaced three codecs that 0.5.0's peers still need, so it could only have been a fourth. It also skips every unknown field, including one that must not be ignored.
- **A bag of extensions that callers query by type.** A malformed value would then fail only where somebody asked for it, and two features could take one tag unnoticed. The macro checks at compile time that tags rise.
- **`TPF3` on every feed connection, falling back when refused.** A caller writes its first request behind its hello. A server that refuses the hello closes with that request unread, which resets the connection and can lose the refusal.
  Waiting for an answer first would cost each call a round trip.
- **New publishers that also offer protocol 2.** A member of 0.5.0 ignores all bytes after a batch. It would have acknowledged the rows, and dropped an even extension without a word.

## What it showed

- `.ci/upgrade` builds 0.5.0 from the history, and upgrades its running network while trades flow. Built with the usual test profile, that release took 22 minutes of processor time and 2 GB. Unoptimised it takes 5.3 minutes, and the two tests take 24 s in place of 9 s.
- Programs of 0.4.0 were tried once, outside CI. Its `watch` was refused by datagram and by stream, and its `publish` too. Each printed the release to upgrade to.
- A cursor now names the logs that it holds to every relay, which saves one piece on each new connection. The test with two cut connections takes 8 bundles.
- **A wrong guess:** that nothing relied on subscribers that cannot wait in a relay's queue. The relay's test client was one, and the test of a full link lapsed in the queue. It now repeats its request, as a real client does.

## What is left

- A relay of 0.4.0 opens with the same bytes as one of 0.5.0, so it cannot be refused by name. It is unsupported, and follows until it meets an epoch that it cannot rebuild.
- A relay of 0.5.0 ignores a datagram that has an extension, and on a stream calls it malformed. Neither names the upgrade, and nothing can now change that.
- A signed list of relays still carries the signature of its form without sites, since stored lists have it.

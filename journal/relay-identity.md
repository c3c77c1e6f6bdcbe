# Telling relays from strangers, and changing the list

Relays are now known by credentials, since a company could list a rival's address: see [the feed across distance](feed-far.md).

**Problem.** The exchange's feed port is open, and a relay holds no secret. Yet the exchange must owe an honest
relay its heads, pulls and nonces, and owe strangers nothing that grows.

| Option | Verdict |
|---|---|
| One shared limit for all callers | Anyone can fill it, which cuts off every relay |
| A key for each relay, named on the list | Sound, but a relay then needs more than the public feed file, and the operator must collect keys |
| The exchange dials the listed address back | Works through any NAT, but has the exchange open connections because a stranger asked |
| Source address and listening port, matched against the signed list | Chosen. It needs no set-up, and TCP's handshake vouches for the address |

Only the last was built. Its price: a relay whose connections leave from another address than its listed one is a
stranger, and so is served within the shared allowance, and processes on one machine can pass for each other.
Neither can cause a wrong result. In the test, 12 strangers that hold every slot and flood nonces get at most 1,024
roots an epoch between them, and a listed relay still takes a slot and has its nonce answered.

## The list

The list is signed by the root key, so it needs no channel of its own and no place in the replicated log: any node
takes a newer one from anyone, and links carry it in both directions. An exchange node that was down or wiped
gets it back from its relays.

`relays add` reads from and writes to a majority of the exchange nodes, so a change builds on the last one even if
the operator's `feed.toml` is old. The serial is the time in milliseconds, or one more than the last if that is
higher. A plain counter would give two different lists one serial after a change that reached only a minority.

A list has no expiry, so a relay can hide a newer one from its subscribers. That costs them choice, not correctness,
and an expiry would have meant using the offline root key on a schedule.

# Closing a feed

## The problem

Anybody with `feed.toml` could subscribe, query the archive, or run a relay that took the whole feed. A paywall in nginx closed only one port of one relay, kept serving a withdrawn user, and could not renew a running client.
No venue that charges for data could deploy that.

## The decision

**The signed list of relays says who may read the feed.** It already reaches every node, is stored, is in backups, and is read from and written to a majority. A list with issuers is unreadable to 0.5.0, which is what it should be.

**A token is a JWT that names a key of its holder's.** The holder signs the relay's listed address and a cookie, which already proves an address and costs a stranger no memory. A token counts for one connection, or for one tag at one address.
A lease that moves to another address needs it again, since a listener knows the tag.

**The relay asks, and the client only answers.** So an open feed's packets are unchanged even for a client that has a token, and a feed can close under running clients. The relay also says when a token is ending, so no client parses one or trusts its own wall clock.

**The standby is shown the token with every pong.** That is about 500 bytes each 20 s, and needs no acknowledgement, whether a datagram is lost or the relay restarts. The relay checks no signature when it is the same token.

**A relay gets a closed feed only once it holds the list that closes it.** It says so in its hello. That cuts off relays that are too old, and leaves no moment in which a relay with a new disk and an old `feed.toml` serves everybody.

**The list names the members' key,** since a restored exchange fetches history from relays and used to do so as a stranger.

**Usage is worked out from cursors every 5 s.** An update gains one addition and one test of a flag.

## The options

These were weighed by reading, and only the chosen one was built.

- **A bearer token inside TLS.** Datagrams have no TLS, and each relay could use it at every other.
- **The token in every Want.** It would take half of a datagram from the queries, and put two signatures into each failover.
- **A ticket that the relay hands back,** so that it need remember nothing. It needs the acknowledgement that showing with each pong avoids.
- **Holding a stream's Wants until the token comes.** A stranger could then fill memory. The client repeats them instead, which takes the same round trip.
- **A challenge behind each pong.** A ping names no revision, and a subscriber of 0.5.0 would call that frame a lie.
- **Closing by the Raft log.** Relays would still need a signed form. A member with a new disk asks the others for the list as it starts, and in a test had it 0.4 s before it had caught up.
- **`jsonwebtoken`'s own cryptography.** It brings RSA and two more curves, or a C library. Forty lines give it the Ed25519 that the project has.

## Figures

A token of 412 bytes takes 99 to 101 µs to check, on a busy host. The simulator charges 110 µs.

40,000 simulated subscribers by datagram, on six relays of one core, lost one relay. The p99 of the displaced subscribers' longest waits was 323 ms on an open feed and 325 ms on a closed one, with one seed.

3,000 real subscribers by datagram had three relays, of which one was paused. The relays, the exchange and the swarm were dev builds that shared three cores of a busy host. The runs alternated.

| | Open | Closed |
|---|---|---|
| Failover's p99, in ms | 238, 183, 192 | 188, 207, 188 |
| The relays' cores | 0.364, 0.357, 0.372 | 0.356, 0.381, 0.345 |
| Seconds that the host withheld from those cores | 0.7, 0.5, 0.8 | 0.3, 1.1, 0.3 |

With 600 browsers, in one run of each, the failover's p99 was 149 ms and 166 ms. No run has had 40,000 real subscribers with tokens.

The verifier grows by 6.7 kB gzipped, if `ed25519-dalek` is built without its tables. Signing would otherwise link one of 30 kB.

## What a test on real processes found

**Void credentials still got the feed from a witness.** A node learned that credentials were replaced only when it was shown the new ones. That was enough while credentials bought only a larger share. Listed relays seldom call a witness, so one that was told nothing took the old ones for ever: if they were replaced while the feed was open, or before it got its disk.
Members already told each other. They now also put the times into the signed word that each of the operator's relays fetches every second. The signed list would have served too, but every subscriber downloads that, and each `relays issue` would have needed a majority.

**A client with too many queries changed relay for ever.** Home refused one query, another relay took that one alone and became home, and then refused another. With six queries, `max_queries` of 5 and two relays, it moved 39 times in 25 s and got every result of all six. The simulator's test of the limit had one relay.
No relay sees the whole count, and none is believed alone. So the client reads that one claim from its own token, and ends a refused query while it has more. An extension with the count in each Want would have let relays judge, for a change of the protocol.

**`max_bytes_per_s` is multiplied in the same way.** With 2,000 bytes a second and two relays, a client moved 47 times in 54 s, took 4,200 bytes a second, and was never stale. A late relay cannot be believed about why it is late, so this stays, and the manual says so.

## What is left

- A join takes one more round trip. So does a failover by stream to a relay that was not the standby.
- A replaced member keeps the members' key. Changing that key needs a new `node.toml` at every member.
- Nothing is encrypted, and a Want carries no proof of its own, so somebody who can forge a subscriber's address can steer its lease.
- A relay of a company takes nobody's word but its own credentials' for its address, so a client must dial it by its listed name.

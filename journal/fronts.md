# Web servers, balancers and proxies between a subscriber and a relay

Running the product behind nginx, through proxies, in bundles and with certificates from `openssl` showed a dozen faults. Most were
plain omissions. These needed a choice.

## A web server says no

A subscriber whose token had expired got status 403, reported an outage, and retried for ever.

The client now turns 401 and 403 into the frame in which a relay would refuse, and feeds that to the subscriber. The alternative was a
second way into the state machine, with its own copy of the rule that a query ends only when every relay has refused it. The frame needed
one more arm of a `match`. The refusal is a new kind, `unauthorized`, because `invalid` would send the user to look at the query.

A proxy's 403 or 407 stays an outage, since it is not the relay's word. A browser shows a script no status, so a page cannot tell.

## Draining behind one address

A subscriber never asked its draining relay's address for a successor, so behind a balancer it stayed until the relay exited.
Asking again is not enough by itself: nginx checks no health, and with a `backup` server or `ip_hash` it sends every new connection to the same
relay. So a draining relay also closes its listener, and nginx then moves on to its next server. The price is that a joiner by stream reads
"connection refused" in place of "about to stop".

No identity of the machine is needed to know that the move has worked. A draining relay admits nobody, so any new lease is with another.

## Node and names with two addresses

Node 20 tries a name's addresses one after another, and gives each but the last up after 250 ms. At a round trip of 280 ms with no IPv6,
it got no result, and its error had no text. A longer limit only moves that distance, and makes a silent first address cost as long.
Turning the feature off loses the second address. So the package races addresses as the native client does, in under 50 lines.

## Bundling for Node

`ws` is CommonJS, and esbuild's ES module output cannot `require` Node's own modules. A `createRequire(import.meta.url)` banner mends that and
breaks CommonJS output, where there is no such URL. Node 20 has no WebSocket of its own. So the build inlines `ws` and turns its `require`s into
imports. The price is that a fix in `ws` reaches users only with a release of ours.

## Which certificates of a chain count

The earliest end of any certificate in the file is the simple rule, but chains often carry an expired cross-signature for old systems, and a
healthy relay would be taken out of service. The relay cannot know its subscribers' roots. It therefore fails `/readyz` for its own certificate and
its issuer's, and at first only warned of those further up. Now [its own system's roots decide](bugs/expired-upper-certificate-stays-ready.md).

## An alert that could not fire

`RelayNearlyFull` waited for 90% of the connections. Behind nginx the relay refused at 940 of 1,050, which is 89.5%: 1% is spare, 4% is kept for
resumes, and one address gets 16 in 17 of the rest. A lower threshold would fail again with a larger `--reserve`, so the relay now does that
arithmetic itself. Its `seats_used` read 1.001 in the same scene.

## Routes for raw frames

The kernel was asked for a route by addresses alone, so rules on a protocol or port were missed. The question now has both ports, and the cache has
an entry for each remote port. Subscribers that share an address therefore cost one question each. The effect on sending speed was not measured.

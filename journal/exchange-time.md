# Exchange time

An epoch signed in the future cannot be taken back, and a nonce committed to an epoch that has already ended makes
old results look fresh. So no single clock may decide, the leader's least of all. These were weighed by what goes
wrong, and only the last was built.

| Option | What goes wrong |
|---|---|
| The leader's clock, with followers refusing entries that look wrong | A leader with a bad clock stays leader and commits nothing, and the refusal has to live inside Raft |
| The leader's clock, if a majority is near it | A leader that is 200 ms fast still moves the feed, and one that is an hour off must be deposed |
| The median of the clocks that answer | With one of three down, two clocks an hour apart have no safe median |
| **The latest time that a majority has reached, if a majority is near it** | Two clocks that disagree halt the feed, which is right |

A leader with a wrong clock keeps leading, on the others' time. Followers read the clocks too, so a new leader does not
start with a round trip.

A remote reading is only known to within its round trip. Taking its middle, as NTP does, would add scheduling noise to
every stamp, in both directions. Taking its lower end would make every epoch close late. Instead the node uses its own clock
if that lies in the interval. With good clocks it does, which a test relies on: no trade is stamped before it was sent.

Stamps are rounded up to 100 µs, not down, so that the grid never backdates a trade. A batch is read from the queue
before the clock is, for the same reason.

The tolerance of 250 ms has a cost that an audit run showed. The leader's clock was 200 ms slow while a follower was cut off, so the
latest time that a majority had reached was the slow one, and ten epochs closed 200 ms late. A subscriber that proved the time then marked a result
fresh that was 1.9 s behind the newest epoch and 2,099 ms old by a right clock, and the audit failed.

| Cure | Cost |
|---|---|
| Add the tolerance to every subscriber's bound | Results could be marked stale from 1.55 s, always |
| A tighter tolerance | It only narrows the gap, and halts the feed on smaller errors |
| **Date nonces by the other end of what the majority says** | A nonce waits for as long as the needed clocks differ, and not at all otherwise |

My mistake was to use one time for two purposes. Closing an epoch is safe if it is late, and dating a nonce is safe if it is late too, but the first takes a lower
bound on true time and the second an upper one. On real nodes with one down, a nonce was backdated by 183 ms before the change, and by nothing after.

The audit also saw an epoch signed 8 ms before its end. A leader whose clock was an hour fast took the upper end of a restarted follower's slow first reading, as the point nearest
to its own clock, and those two made a majority. A script with slow restarts made 18 of 149 epochs early, by up to 72 ms. Now a clock outside a reading gets its lower end, and a
reading of over 50 ms vouches for no clock.

That cure (e55f112) was wrong twice, as a review showed. With right clocks and members 60 or 80 ms apart, no reading vouched for any clock, so every trade was backdated by the answer's way back.
The 50 ms now count from the member's shortest round trip. And a leader that was slow by less than a round trip still backdated nonces, by 36 ms at 40. Nonces now always take a reading's upper end.

Certificates never expire, since a node whose clock had stepped could otherwise fail its handshakes, and with them the
readings that would correct it.

One bug got through: a node with an empty disk knows no members, and the choice of the majority's clock indexed an empty
list. It was unreachable until the status report began to say how far behind a node is, and then the disk tests crashed on it.

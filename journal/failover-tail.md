# Stuck searches, and the tail of a failover

All figures are simulated unless they say otherwise.

## Searches that never reached a good relay

**Problem.** One seeded storm left a subscriber without results for 33 s. On more seeds, 21 of 1,500 storms that cut paths failed, as did 1 of 1,500 others and 8 of 1,000 that leave one good relay. The traces showed four causes.

| Cause | Remedy |
|---|---|
| The stream's turn was counted in steps, and a late feed had slowed those to one in 8 s | The turn also comes after a silence as long as a usual round |
| A ping of the standby did not count as a step, so it took the stream's turn for ever | Only the first ping is free, and a standby that does not answer is asked like any relay |
| A place in a queue counted as having asked, although the relay had fallen silent | It counts only while the relay answers |
| A home that served one query was never asked again for one that it had declined | It has its turn in the search |

All 30 of those runs now pass. Of 9,000 runs on 3,000 new seeds, two fail: seed 4254 with cut paths, and seed 4528 with one good relay.
In both, home says that its feed is late just before datagrams stop passing, and that word never expires. The search goes on, but too slowly for the test.
Letting the word expire after 28 s was part of the trial below. With it, an outage of the exchange took more packets by stream than its test allows. I did not isolate that cause.

Both seeds pass with a narrower rule. By datagram, a home whose feed is still late says so to every request, so the word expires once a request has gone unanswered and nothing has come for 8 s.
On a stream it does not expire, because renewals there name no query and draw no such word.

## One honest relay among 60

One packet that is lost on the way to the honest relay costs a whole round of the list. When the others said that their history was gone, a subscriber counted as a joiner, whose rounds take 150 s and not 50.
It now keeps the quicker rounds if it has ever had a result. The worst p99 of six seeds fell from 138 to 50 s, with as many packets in the busiest second.

Among relays that are 1.7 s late, on mixed paths, the p99 is still over the goal of 130 s: 159 s on the worst seed. One traced subscriber had a round trip of 270 ms to the honest relay, and twice left its cookie unused. I did not find which rule does that.

## The tail of a failover: a trial that was not kept

**Problem.** [On separate machines](a-tenth.md), the displaced waited 613 to 887 ms at p99, against a goal of 600.

The same three faults on 18 even relays gave only 321 to 545 ms. I then added a feed that comes 35 to 50 ms late and sometimes 250, relays that stall for an epoch, and liars that are 100 to 350 ms slow.
The worst of four seeds was then 659, 680 and 726 ms. I chose those disturbances by eye from the real traces, so the likeness proves little.
The table pools about 5,560 displaced subscribers of the four seeds. Each row includes those above it, and the median was 308 ms in all.

| Change | p99, ms | Over 450 ms | Over 600 ms | Worst p99 of one fault |
|---|---|---|---|---|
| None | 565 | 166 | 48 | 726 |
| The short deadline holds while the standby is asked and returns 8 s after a catch-up, and no relay is asked twice in a row | 565 | 153 | 47 | 726 |
| The next relay is asked for a cookie along with the standby and replaces it, and a new or suspect home gets the short deadline | 525 | 102 | 44 | 864 |
| A new home's lateness does not delay the first step | 521 | 96 | 40 | 864 |
| A standby whose pongs lag is given up sooner | 517 | 88 | 34 | 864 |

None of it was kept. The gain was small, the worst case grew, and the fourth row failed two tests of placement, one of packets and one of capacity.

**A wrong guess.** I expected lost packets and dead standbys to make the tail, and quicker later steps to shorten it. A variant with those gave 561 ms.
In the one run of it that I traced, each of the 22 slowest subscribers had moved to a liar. So the tail is a second failover, from a relay that is slow before it lies.

**A flaw that remained,** until [probation](probation.md). A subscriber has the short deadline only while it holds a standby's cookie. Asking the standby ends that, so the result may no longer be overdue when the request is written.
The standby is then asked for nothing and dismissed, and its cookie is gone until the next ping. The second row mends this, and its p99 did not change.

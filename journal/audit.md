# The audit

The product's tests and its benchmark's oracle were written beside the product. A misreading of a promise could be in
all three. The [audit](../docs/audit.md) was written from the manual and `--help` alone, in another language, with no
look at the source. [After the rewrite](#after-the-rewrite) says how it was extended for the new feed, delivery and proofs; the sections before
that describe the first release's audit.

## Knowing the answer at 400,000 trades/s

A ten-minute run has 248 million trades. Python can neither publish nor hold them, and `generate` writes no acknowledgements.

| Option | Verdict |
|---|---|
| Check only the audit's own symbols | Not built. A lost or repeated batch of the load, which is 99.9% of the trades, would pass |
| Pipe the load through `publish --acks` | Not built. At about 75 bytes a line, the acknowledgements are 18 GB |
| Repeat the load as CSV, and give its rows the sequence numbers that the audit's own did not take | Chosen |

The last needs each epoch's edge, which comes from a subscriber's `count`. That is the product's word, but it is hemmed in: one
trade lost or repeated anywhere shifts the number of every later `COPPER` trade, and changes the total.

At first the checker repeated the market after the run, which took 147 s. Now a process does it during the run and keeps
the rows that are needed, so a record can be judged with no binary.

## Dating a line

A reader on a busy machine stamps lines late, and would call fresh results stale. So subscribers write to files, and
the recorder notes the last time at which a line was *absent*. The bound is still tight: passing runs have seen a result marked
fresh at 1,970 ms, of 2,000 allowed, and no stale mark over 4 ms late.

## Hearing heads

The first version gave each member a relay of its own, and read heads from recordings, because the feed's format was not yet
documented. That cost three more relays, and would miss a head that the relay did not take. Now the recorder listens on each
member's feed port. It worked at the first try from `docs/feed.md`.

## Does it catch anything?

The tests plant 56 violations in a history of five trades. For a real one, all members were started with a false
`--vouch`, and then a bare majority committed trades and forgot them. The manual says that this loses trades and signs
an epoch twice. The audit reported 3,939 violations of "kept", 324 wrong results, 3 epochs with two heads, 50
rejections of honest relays, and 25 queries that never finished. The same fault without `--vouch` is in every long run, and loses nothing.

## Rare moments, made common

A subscriber that is killed every minute or so almost never dies between printing a result and noting it, and a relay was behind a new key
once in 29 rotations. Passing such runs says little about exactly-once files or retired keys. So four subscribers now do nothing but die and
resume, half of the time within 10 ms of starting to catch up, and a relay is cut off on purpose while the key is retired.

To see whether that is enough, seed 21 was run for 70 s against a build from before those promises, with the flags that it lacks left out. It
gave 15 skipped or repeated results, 21 rejections of honest relays, and 7 history files that stayed damaged. The build of the day gave none.

Two new faults missed at first. A link narrowed to 168 packets a second dropped 1,670 packets in two tries, and the relay refused nobody: its 30
subscribers were spread over four threads, and each measures alone. With one thread the same load drew `congested` refusals within a second, so
the fault now counts only when it does. Spoiling the datagrams of whoever happened to be on a relay hit 0 to 8 of them, so that fault brings its own subscribers too.

The narrow link then went blunt as relays grew slower to refuse: it hit 10 times of 11 in seed 22, 2 of 11 in seed 28 and 0 of 13 in seed 30, each time dropping
packets. `delay_seconds` showed why. With 24 subscribers the relay did slow down, by 20 to 90 ms, short of the 110 ms at which it refuses; with 100 it reached 230 to 300 ms.
The crowd is now 96, and seed 32 hit 3 times of 3, with 565 such refusals.

It has gone blunt again: 1 hit of 8 in seed 50, and 6 of 12 in seed 55. Four runs of this fault alone (seed 54, 70 s, one thread, no linger) all passed, and
show a relay that now merges updates where it used to refuse. No promise requires a refusal.

| Build | Subscribers | Link, of their packets | Tries that drew a refusal | Worst second's median delay |
|---|---|---|---|---|
| 58cbdcf | 96 | 30 or 70% | 4 of 4, with 270 refusals | 6.3 s |
| 88f0219 with the changes of 526e0dc and 2a4f45e | 96 | 30 or 70% | 1 of 4, with 1 | 0.7 s |
| The same | 96 | 10% | 0 of 4 | 2.0 s |
| a6488e1 | 192 | 30 or 70% | 3 of 4, with 6 | 0.7 s |

## Judging a move

The promise that a subscriber *switches* was checked only by whether anyone ever did. A deadline for a move is not enough: while the
exchange is down no relay is better, and the manual lets probes back off to 32 s.

| Option | Verdict |
|---|---|
| Stop all other faults meanwhile | Not built. Moves amid elections are the ones worth seeing |
| Require only that it moves in the end | Not built. Two minutes on a dead relay would pass |
| Keep one other relay free of faults, with a subscriber that uses only it | Chosen. The deadline holds whenever that subscriber was served promptly |

The deadline of 5 s was set before the first run. To test `relays add`, the list first shrinks to the relay that is to be left, so new
subscribers can know the other only from a signed list.

## One relay left

Faults lasted 3.5 s at most, and all were healed before progress was required. So no subscriber's backoff ever grew, and none had to find the only good relay.
A review of the subscriber found that it could keep asking a dead one, and every run here had passed with that in it.

Now the feed halts for up to 18 s, and only one of three relays comes back with it. The first version gave the move the usual 120 s, and passed a build that took a minute.
The deadline is now the manual's longest wait between probes and the usual 5 s. It binds only while the feed runs, so no other fault may hit a member meanwhile.

These runs had only this fault and the liar, at 2,000 trades/s:

| Build | Seed | Deadline | Outcome |
|---|---|---|---|
| 5319f71 | 51 | 120 s | Passed, with 16 moves of 55 to 65 s |
| 5319f71 | 52 | 37 s | **Failed**: 4 moves of 4 were late |
| 88f0219 with the changes of 526e0dc and 2a4f45e | 52 | 37 s | Passed: 20 moves, the slowest 8.3 s |

In the long runs of seeds 70 and 71 it never hit, so they say nothing of this. In seed 71 the subscribers had always left their relay by the time the feed came back: once because it was
[stuck behind a key](#what-it-found), and twice because it was cut off before the members, and under load one more epoch reached the others. Now the members are cut first. With seed 52 for 90 s,
5319f71 then **failed** (4 subscribers had not moved in 120 s), and a05bcf3 passed with 20 moves in 5 hits of 5, the slowest 10.2 s. In the long run of seed 72 it hit 3 times, and the slowest move took 5.3 s.

A second reading asked whether 37 s is too kind, since the subscribers that are timed all have pings, whose gaps stop at 4 s. This fault and the liar ran alone on e07460a,
with seed 52, for 300 s at 2,000 trades/s on 2 cores. Both runs passed the 13 checks that applied.

| The subscribers | Hits | Moves | Over 6 s | The slowest |
|---|---|---|---|---|
| As in the audit | 14 | 56 | 18 | 9.0 s |
| With `--no-datagrams` | 14 | 40 | 12 | 11.6 s |

The manual then gave 6 s for a relay that fails during a stall. With a dead relay on the list, two gaps can pass. The deadline is unchanged: it is the only bound that
the manual's rules give for every case, and it still catches the build that took a minute. In the long runs on dcef3f3, the slowest such moves took 8.1 and 9.9 s.

## Aiming at the clocks

Two faults of the exchange's clock were each met once, when two lanes happened to coincide. A lane now holds all members and plays both, about once a minute in turn.
A run that is too short plays them after the other lanes have ended, so it loses no other fault to them.

| Fault | Why the existing checks needed help |
|---|---|
| The leader is an hour fast, and a minority restarts with stalls of 50 or 150 ms | Acknowledgements are seen up to 10 ms late, and need a trade. Now a head that is heard before its epoch's end is a violation too |
| A member of a bare majority is 0.2 s slow, and 16 subscribers join | With their relay frozen they turn stale up to 139 ms late, which the scheduler's 500 ms hides. Paused for 2.6 s, they wake to results of every age, and the check of `fresh` has no slack |

These runs lasted 30 s, at 5,000 trades/s. Every early epoch lay within the first fault.

| Build | Members | Seed | Early epochs | Results falsely fresh | The oldest marked fresh | Outcome |
|---|---|---|---|---|---|---|
| 159f7ea | 3 | 1 | 33, by up to 87 ms | 8 | 2,089 ms | **Failed** |
| 7c76239 | 3 | 1 | 0 | 0 | 1,927 ms | Passed |
| 159f7ea | 5, one restarting | 2 | 0 | 19 | 2,119 ms | **Failed** |
| 7c76239 | 5, one restarting | 2 | 0 | 0 | 1,912 ms | Passed |
| 159f7ea | 5, two restarting | 2 | 5, by up to 10 ms | 10 | 2,073 ms | **Failed** |
| 7c76239 | 5, two restarting | 2 | 0 | 0 | 1,907 ms | Passed |

The first version restarted one follower, which with the leader is no majority of five. The lane has a price: seed 71 had 470 faults, seed 72 had 511, and seed 70 without it 544.
All members share one machine, so the audit cannot see the faults of long round trips that c57dad0 and 89ebdaf mend.

## The libraries as subscribers

Each has an adapter of about 50 lines that prints as `watch --json` does, so every check applies unchanged. Making the text of a large
window takes long enough to turn a fresh result stale. A line is dated by its first byte, so an adapter writes `{` as soon as it has the event.

## Runs

Every run is listed, here or above. On one machine, its 32 cores were shared with builds and benchmarks. Faults are those that hit a
node; clients were also killed or paused about every 4 s, and since seed 21 about three times a second.

| Commit | Seed | Seconds | Trades/s | Faults | Results | Outcome |
|---|---|---|---|---|---|---|
| 8dda182 | 1 | 30 | 20,000 | 29 | 18,636 | Passed |
| 8dda182 | 2 | 90 | 400,000 | 89 | 35,957 | Passed |
| 38be69c | 3 | 620 | 400,000 | 589 | 386,248 | **Failed**, below |
| 38be69c | 4 | 100 | 5,000 | 100 | 31,129 | Passed |
| 38be69c, on 2 cores | 1 | 30 | 5,000 | | 6,326 | Passed |
| 38be69c, five members, `record` with one relay killed from outside | 284755 | 15 | 2,000 | 1 | | Passed |
| 38be69c, five members | 8 | 240 | 20,000 | 233 | 59,102 | Passed |
| 45f9dfc | 9 | 620 | 400,000 | 565 | 278,694 | Passed |
| 45f9dfc | 10 | 40 | 100,000 | | 12,147 | Passed |
| f27dcf9, nine machines | 11 | 290 | 400,000 | 42 | 68,963 | Passed |
| 8424243, on 2 cores | 1 | 30 | 5,000 | 28 | 6,739 | Passed |
| 8424243 | 12 | 610 | 400,000 | 585 | 296,655 | **Failed**, below |
| 8424243, nine machines | 13 | 200 | 400,000 | 32 | 51,785 | Passed |
| c85d9f5 | 12 | 610 | 400,000 | 570 | 296,915 | Passed |
| c85d9f5, the first with [the added checks](#rare-moments-made-common) | 21 | 70 | 5,000 | 70 | 28,726 | Passed |
| b1ae413 | 22 | 400 | 400,000 | 416 | 229,084 | Passed |
| 647a34f, nine network namespaces on one machine | 23 | 100 | 400,000 | 21 | 50,045 | Passed |
| 03064f3, five members | 24 | 400 | 400,000 | 417 | 233,702 | Passed |
| 2411835, on 2 cores | 1 | 30 | 5,000 | 28 | 10,374 | Passed |
| 2411835, on 2 cores, `--plain` | 25 | 30 | 5,000 | 34 | 12,490 | Passed |
| 2411835 | 26 | 610 | 400,000 | 622 | 366,827 | Passed |
| b11c713 | 27 | 300 | 400,000 | 310 | 175,879 | Passed |
| 119cb81 | 28 | 620 | 400,000 | 636 | 410,875 | Passed |
| 119cb81, nine machines | 29 | 240 | 400,000 | 33 | 103,450 | Passed |
| 8ce0e27 | 30 | 610 | 400,000 | 607 | 353,450 | Passed |
| 8ce0e27, nine machines | 31 | 240 | 400,000 | 39 | 134,028 | Passed |
| 8ce0e27, a larger crowd on the narrow link | 32 | 170 | 50,000 | 177 | 135,528 | Passed |
| 8ce0e27, on 2 cores | 1 | 30 | 5,000 | 30 | 10,334 | Passed |
| 58cbdcf, on 4 cores from here on, with TLS and both libraries | 40 | 110 | 20,000 | 113 | 90,974 | **Failed**, below |
| 58cbdcf | 41 | 50 | 400,000 | | 48,403 | Passed |
| 58cbdcf | 42 | 620 | 400,000 | 586 | 1,107,786 | **Failed**, below |
| 0253c69 | 43 | 620 | 400,000 | 486 | 1,172,346 | **Failed**, below |
| 0253c69, nine network namespaces | 44 | 210 | 100,000 | 43 | 158,163 | Passed |
| ad2b1a0, with the libraries of 0253c69 | 42 | 600 | 400,000 | 493 | | **Failed**, below |
| 5319f71, on 12 cores from here on | 50 | 600 | 400,000 | 574 | 738,635 | **Failed**, below |
| 5319f71, nine network namespaces, no libraries | 60 | 100 | 20,000 | 49 | 56,655 | Passed |
| 88f0219 with the changes of 526e0dc and 2a4f45e, the same, on 8 cores | 60 | 600 | 400,000 | 49 | 332,549 | Passed |
| a6488e1, the first with [one relay left](#one-relay-left) | 55 | 600 | 400,000 | 560 | 693,714 | **Failed**, below |
| 159f7ea | 56 | 600 | 400,000 | 547 | 692,661 | Passed, with both faults of the clock still in it |
| e55f112, on 6 cores, no libraries | 57 | 50 | 20,000 | 50 | 61,760 | Passed |
| 7c76239 | 70 | 600 | 400,000 | 544 | 699,525 | Passed |
| a05bcf3, with [the aimed clocks](#aiming-at-the-clocks) from here on | 71 | 600 | 400,000 | 470 | 721,075 | Passed, with six relays' stalls [behind a key](#what-it-found) |
| a05bcf3, no libraries | 1 | 30 | 5,000 | 33 | 20,825 | Passed |
| a05bcf3, nine machines, no libraries or aimed clocks | 60 | 600 | 400,000 | 49 | 332,231 | Passed. A first attempt recorded nothing, for want of `libfaketime` on the recorder |
| a05bcf3, with the members cut first in [one relay left](#one-relay-left) | 72 | 600 | 400,000 | 511 | 758,322 | Passed |
| The same, no libraries | 1 | 30 | 5,000 | 34 | 19,985 | Passed |
| 2f86dcf | 71 | 600 | 400,000 | 564 | 797,140 | **Failed**: seven [slow moves after a halt](#slow-moves-after-a-halt). The other 14 checks passed |
| 2f86dcf, nine smaller machines, no key rotation | 61 | 160 | 400,000 | 12 | 81,885 | Passed the 11 checks that apply |
| fd7817a, on 16 cores | 71 | 600 | 400,000 | 562 | 774,492 | **Failed**: one result [marked fresh across a pause](#fresh-across-a-pause). The other 14 checks passed |
| e07460a, four network namespaces on 4 cores, no libraries | 62 | 150 | 20,000 | 13 | | No verdict: the rehearsal's script gave up while the record was being judged, and the record was lost |
| The same | 62 | 150 | 20,000 | 13 | 93,336 | Passed the 11 checks that apply |
| The same, judged after packing the record | 62 | 150 | 20,000 | 13 | 92,501 | Passed the 11 checks that apply |
| dcef3f3, four small machines, no libraries or key rotation | 62 | 150 | 20,000 | 13 | 93,905 | Passed the 11 checks that apply |
| dcef3f3, on 24 cores | 71 | 600 | 400,000 | 573 | 810,244 | Passed |
| dcef3f3, on 24 cores | 83 | 600 | 400,000 | 574 | 659,574 | Passed |

The nine machines were virtual: three members, four honest relays, a liar and the recorder. Their faults were scheduled from
outside, and are counted as scheduled: power losses that dropped unsynced writes (of one node, and 14 times of all members
together), partitions one way and both, pauses, and a member's wiped disk. In seeds 29 and 31 each honest relay's machine also ran
`watch --cursor` into a file, outside the audit. Through 21 real power losses, those files skipped, repeated and tore no result. Seed 60 on nine machines had 25 power losses, 8 pauses and 16 partitions, and seed 61 had 6, 2 and 4. The namespaces
of seeds 23, 60 and 62 had kills and partitions, and no power loss.

The four small machines were virtual too. Three had one core, and each ran a member and an honest relay; one of them also ran the liar. The recorder had two cores, and its record was judged
elsewhere. They met 5 power losses (2 of all three), 3 pauses and 5 partitions (3 one way). One power loss tore a relay's newest history files, which it noticed at its start. The namespaces of seed 62
rehearsed that run, with the three servers on two cores.

In seed 3, one of 501 subscribers died of SIGHUP 15 s in, and so owed its later results and its stale marks. It was paused at the
moment when the shell that had started the audit in the background exited. Two `sleep` processes, one of them stopped, showed
the same thing with no product involved. Nothing else was broken in that run. No check was changed; later runs were started with `setsid`.

In seed 12, one subscriber rejected an honest relay once: `signing key 1 is retired`. That relay had just restarted from an old
copy of its disk. `status` showed it at epoch 95 of 1,128, and the key had been rotated at about epoch 358. It showed its old head before it
had caught up, and the subscriber, which was leaving the liar, carried on through another relay with no gap. The manual allows
such a rejection and calls it no lie, but it is an honest relay sending what does not verify. The check stays strict, and the run was not
repeated until there was a fix.

The first idea was that a relay shows no head until it has heard from an upstream. That mends the restart alone: a relay that is cut off,
or just one epoch late, when the key changes would do the same. Only the subscriber knows which keys it has retired, so its hello now says, and a
relay that has not got there refuses. A key that is retired after the hello is nobody's fault. What is left, a head below the hello's serial, is now
a lie like any other, and the simulation's judge has lost its exception for it. With the fix, seed 12 met a relay behind the key 29 times, and each was a refusal.

In seed 40, the Python subscriber tore a line at a SIGTERM, and resumed after it. The fault was the adapter's. The signal cut a write to a pipe short
at 131,072 bytes, and with `PYTHONUNBUFFERED` set, `sys.stdout` drops the rest; three lines of Python do the same with no product involved. The adapter now
writes until all is out. No check was changed.

In seeds 42 and 43, **a wiped member never recovered**. Both other members in its `node.toml` had been replaced, and it asked only them, while a
live leader counted it as a voter. Two replacements and a wipe repeat it in 25 s. Since 22d3d67 the leader introduces the members. The publishers knew only
that member, so they could not finish, and one or two committed trades stayed unacknowledged. That shifts the tape, and 1,322 and 786 results were
called inexact. With its two acknowledgements supplied from the feed, every result of seed 42 was exact. Seed 43 was not judged again.

Seed 42 also blamed four subscribers for staying 6 s on a relay that was cut off. It was not: the cut left out a member that was being replaced, and
which fed it for 4.7 s more. A cut now covers every port that a seat can have. The deadline is unchanged.

Seed 43 shared its four cores with the second judging of seed 42, and had two more failures. No check was changed for either, so saturated cores can repeat them.

- A Python subscriber said nothing of one query until 650 ms after it turned stale. Its adapter spent that time on the text of two results, of 276 and 101 KB, and
  the library works only while it is asked.
- The JavaScript subscriber that is killed within 3 s printed nothing in 161 of 249 lives. One query fell behind the 120 s of history, and ended as the manual says.
  Empty lives were 34% in seed 42 and 65% here; for Python 17% and 50%, and for `watch` 13% and 21%. Whether the load or the newer build is the cause was not separated.

Seed 42 on ad2b1a0, also on saturated cores, ended a query of both libraries' dying subscribers in that way. Every node recovered, but the first member was not wiped
after its peers were replaced, so the run does not test that fix. The short reproduction passes.

One of those three long runs also met **an empty recording**, and that was the only violation in seed 50. A `watch --record` that got SIGTERM 22 ms after its start left a
file of no bytes, which `verify` rejects. Since 433e118 the header is written at the start. Of 600 signals in the first 12 ms, 478 then left a header, and 122
came before there was a file. No program can help those, so the recorder now waits for the file before it signals. `verify` must still succeed.

On 12 cores no library's query ended, and no stale mark was over 2 ms late. In seed 56, 32% of JavaScript's lives were empty, 31% of Python's and 22% of `watch`'s. That points to lack of processor in seed 43, but its late mark was never reproduced.

In seed 55, **one fast clock closed an epoch early**. The leader's clock was an hour ahead and a follower had just restarted. Epoch 3522 was announced 8 ms before its end, and
80 trades were acknowledged 5.8 ms before it. No result was wrong or falsely fresh. By the manual, a reading of a peer's clock is as wide as its round trip and the end nearest the node's own clock
counts, so a fast leader would believe the late end of a slow first reading. On 159f7ea, with a follower made to start slowly, 18 of 149 epochs were signed up to 72 ms
early; with right clocks, none of 152. Pausing a follower that was already running did not do it. The check is unchanged. On e55f112 the same slow starts gave no early epoch in 347.

A short run that is not in the table met **a slow clock that made a result falsely fresh**, at 2,099 ms: see [exchange time](exchange-time.md). To repeat it, the leader's clock was set 0.2 s back, a follower was paused,
60 subscribers joined, and their relay was frozen. On 159f7ea they turned stale at a true age of 2,043 to 2,139 ms, and on e55f112 at 1,820 to 1,939 ms.
The audit then met either fault only when two lanes happened to coincide, so seed 56's pass says nothing of them.

Seed 55's other violations came from its set-up: the JavaScript package had been copied without `node_modules`, and never started.

### Slow moves after a halt

In seed 71 on 2f86dcf, seven subscribers took 5.1 to 6.5 s to leave a relay that was frozen or cut off, where the audit allows 5 s. They belong to three faults. Each came 0.7 to 1.3 s after the end
of a halt of the feed, 2.3 to 5.6 s long, that another lane had caused. All were marked stale in time, moved, and skipped nothing.

It repeats with no load. Twelve subscribers know two relays, all members are paused for 3 s, and the first relay is frozen once all twelve are fresh again. Each case ran once.

| The subscribers join | The relay freezes | Moves on a05bcf3 | On 2f86dcf | On fd7817a |
|---|---|---|---|---|
| With no halt | | 0.4 to 0.6 s | 0.4 to 0.6 s | 0.4 to 0.5 s |
| Before the halt | 0.1 s after they are fresh | 0.8 to 6.5 s | 0.8 to 5.3 s | 0.8 to 1.0 s |
| During it | 0.1 s after | 0.5 to 6.2 s | 0.6 to 5.1 s | 0.4 to 0.6 s |
| During it | 6 s after | 0.4 to 0.6 s | 0.4 to 0.6 s | 0.4 to 0.6 s |

So the delay was the product's, and older than 2f86dcf. The gaps between pings (`docs/freshness.md` at a221f76) grew to 4 s during a stall, and started over only after 5 s without trouble.
Since fd7817a they start over when the stall ends. No check was changed. In seed 71 on fd7817a, the slowest of the moves that were made within the 5 s took 2.1 s. Three others were excused, because the other relay was late too.
A seed does not repeat timing, so the table is the better evidence.

### Fresh across a pause

In seed 71 on fd7817a, the Python subscriber wrote one result as `fresh` at an age of 3,190 ms. It had been stopped by SIGSTOP from 19 ms after that epoch's end until 3,195 ms after.
That line was its first on waking. The next ones, three of them of the same epoch, were marked late, and then came `stale`.

The stop had fallen between the library's verdict and the adapter's first byte. [Freshness](freshness.md#the-gap-after-the-verdict) has the reproduction, the cause and the cure.
Neither the check nor the adapter was changed. Some microseconds of that gap must remain, and the check allows nothing for them.

## What it found

No run lost an acknowledged trade, signed an epoch twice, or was shown to give a wrong, skipped or repeated result to a living subscriber.
Besides the retired key, the wiped member, the empty recording, the early epoch and the falsely fresh result:

- A Python subscriber that was paused for 3.2 s woke and wrote [one result as fresh](#fresh-across-a-pause). Since e07460a the gap that allowed it is a tenth as likely to be hit.
- A subscriber whose relay failed just after a halt of the feed could take [6.5 s to move](#slow-moves-after-a-halt), against 0.6 s otherwise. Since fd7817a the same moves take 1.0 s at most.
- **A relay that restarted just after `keys rotate --retire` could serve nothing for a minute** (a05bcf3 and 159f7ea; mended in 2f86dcf). It happened with the new `feed.toml` and a disk from before the
  new key. `status` said that its head was rejected and its log said nothing, until it was 640 epochs behind and started from a checkpoint. Seed 71 on a05bcf3 had six such stalls of 46 to 59 s, at times
  on two of the four honest relays. No check failed: the audit sets no deadline for one relay while faults go on. Alone, a relay served after 60.7 s if it was down during the rotation and 61.2 s if it restarted 0.3 s later;
  with the old `feed.toml`, or without `--retire`, after 0.5 s.
  Now such a relay starts from a checkpoint without falling that far behind, and the first two cases took 3.2 and 0.8 s. In seed 71 on 2f86dcf, with 36 rotations, `status` showed a relay behind a retired key 41 times, for a median
  of 2.0 s until it was seen well. That includes the relays that the audit holds behind a key on purpose. Four spans passed 5 s. In those of 17.1 and 7.2 s the relay was cut off, in that of 7.1 s it was killed and paused,
  and in that of 5.4 s it had its checkpoint after 2.1 s while `status` waited for a paused node.
  A review found that this took an exchange node's word, so a relay that could reach only its peers still waited. Their word now counts while no anchor is in reach.
- Relays stop for good once every member in their `feed.toml` has been replaced, until they restart with a new one. The manual now says so.
- `SELECT symbol, vwap, volume, turnover FROM trades WHERE price < -4 AND qty < 0 GROUP BY symbol WINDOW 25700ms` can match nothing,
  and four times was refused as needing 3.7 MB/s (38be69c, 1,000 symbols). Tried again, 38be69c refuses it and 8424243 serves it.
- The manual said that a link announces every epoch. In seed 9, 410 of 15,003 closely following announcements skipped some,
  and 179 of 6,330 epochs were heard from no member. A head names the one before, so a fork that lasts is seen all the same.
- It did not say that sequence numbers start at 1 and have no gaps, or what the nodes in `status --json` hold. It does now.
- Everything else that the audit needed was in the manual and right: rounding, edges, resuming, recordings and frames.

## After the rewrite

The feed, delivery, proof format and much of the exchange were replaced after a221f76. The audit was extended by a model that wrote none of the product. The manual then
lagged the code, so the layouts of the feed's `Beat`, a format 2 head and a pack's table were read from the source, as was the code behind each finding. The expected
results still come from `docs/queries.md` alone, and the oracle needed no change.

| Need | Options | Choice |
|---|---|---|
| A far line on one machine | The kernel at hand has neither netem nor nfqueue. A namespace for each node would need addresses that `up` does not give | A node's packets are marked, routed out of a TUN device, and handed back late by a small process. It also makes narrow lines with a queue |
| A slow or failing disk | A preloaded library needs a compiler; a cgroup changes the host | `strace` delays or fails each fsync of a running node. It drops no pages, so it tests the reaction and not the loss |
| Knowing that a lie came by datagram | The client's own word | One subscriber runs under a group id whose TCP is dropped. Every client has a captive of the liar, and the run fails unless each rejects a lie |
| Size filters over the whole market at 400,000 trades/s | Reading every trade is too slow in Python | The tape also keeps every trade of 100 or more (about 0.25%) and 31 quiet symbols, picked out by `grep` |
| The Python publisher | A killed run never hears some acknowledgements, and the library cannot ask again | Each row has its own ref. One without an acknowledgement must be in the feed exactly once, in order |
| A restore under load | It ends every stream, and the generator cannot resume | Backups are added to throughout. The restore comes after the market, under a publisher of its own, as does the return of all members to old disks |
| Deadlines | With overlapping faults any delay has an excuse | One lane holds the members and the relays in use, and then requires results within the 2 s of freshness |

The sandbox now has packets of 1,500 bytes, single datagrams and CUBIC.

### Checks that changed

- **Heads** came from subscribers' recordings, which now hold them inside bundles. The honest relays' announcements are compared instead.
- **An honest relay may be rejected** while a fault rewrites its datagrams, and for 1 s after. The first release never blamed a relay for a datagram. Now a second bad train
  shuns it, which the manual says, and a run has 40 to 90 such rejections. That is weaker than before; any other rejection still fails.
- **A relay behind a retired key** is silent where it used to refuse, so that fault counts as a hit when the cut dropped packets. It must still yield no result.
- **Expired trades are not compared** among nodes. A damaged copy can stay in an old pack after its page has expired, where nothing reads or mends it.

### What it found after the rewrite

| Finding | Seen on | Outcome |
|---|---|---|
| **Trades were given twice after an upgrade.** A cursor of the first release has no `size`, so a resumed `SELECT *` did not say what it repeated: 381 of 423 trades | 31a2aa6 | Fixed in 223c378 |
| **A relay that was 4 s behind never caught up** on busy cores. Catching up yielded as history does, down to 300 KB/s: 6.8 epochs a second for 130 s, with every relay below it stale | b9d5dd8 | Fixed in 6d0271d, before it was reported |
| A subscriber stayed on a relay that had left the list, after "switching" from it to itself | b9d5dd8 | Fixed |
| `stale` waited behind another query's backlog: 571 ms late under asyncio | 31a2aa6 | Fixed: it goes by the last result that was taken |
| A place stored at the first `started` event was refused if the next run dropped that one query | b9d5dd8 | Fixed |
| After a restore, `--resume` is refused even for a stream that never existed, and every documented recipe passes it | 31a2aa6 | The manual now says to go on as a new publisher |

By hand, a restore from before a key rotation and a revocation took the relays' history back, and halted until `keys rotate`. The revoked publisher could publish again, as the manual warns.

### Runs after the rewrite

Every run is listed. Faults are those that hit a node or a link, a spell of lying included; clients were also killed or paused about six times a second. "Shared" means four cores of a machine
with a load of 100 to 190 on 32, where the recorder itself stalled for up to 400 ms. All have both libraries unless they say otherwise.

| Commit | Where | Seed | Seconds | Trades/s | Faults | Results | Outcome |
|---|---|---|---|---|---|---|---|
| 31a2aa6 | Shared, the old faults, no libraries | 1 | 30 | 5,000 | 28 | 20,528 | Passed, once the check knew the liar's address behind `tls://` |
| 31a2aa6 | Shared, upgraded | 2 | 60 | 3,000 | 59 | 157,924 | **Failed**: trades twice after the upgrade; `--resume` after a restore |
| 31a2aa6 | Shared | 3 | 600 | 3,000 | 407 | 813,725 | **Failed**: the same `--resume`; 80 rejections of damaged datagrams; one stale mark 849 ms late while the machine stalled; and the audit's own error (a) |
| 31a2aa6 | Shared, three rehearsals of `record` | 5 | 25 | 2,000 | 1 each | | One passed. One **failed** on a JavaScript exit whose message was lost, probably the refused place; one on the late `stale` |
| b9d5dd8 | Shared, `.ci/audit`, no libraries | 1 | 30 | 5,000 | 39 | 65,507 | Passed |
| b9d5dd8 | Shared, upgraded | 11 | 300 | 100,000 | 158 | 444,074 | **Failed**: no catching up; the unlisted relay; the refused place |
| 18444f1 | **Eleven virtual machines** | 25 | 450 | 400,000 | 84, and the lies | 558,357 | Passed the 12 checks that apply |
| 18444f1 | 8 cores, upgraded | 22 | 460 | 100,000 | 346 | 666,137 | Passed |
| 18444f1 | 8 cores, five members | 23 | 480 | 20,000 | 405 | 756,891 | Passed |
| 18444f1 | 8 cores | 21 | 330 | 400,000 | | | No verdict: stopped for the audit's own error (b) |
| 18444f1 | 8 cores | 26 | 330 | 400,000 | | | No verdict: stopped for error (a) |
| 18444f1 | 8 cores, upgraded | 24 | 480 | 3,500 | | | No verdict: it was waiting for an expired file to be mended when the machine was given back |
| a504bd6 | Shared, upgraded | 24 | 480 | 3,500 | 376 | 703,623 | Passed |
| 4c69160 | Shared, upgraded | 31 | 320 | 400,000 | 165 | 784,745 | **Failed** two checks of time, [below](#on-starved-cores). The other 16 passed |
| 2088666 | Shared, five members, beside the judging of seed 31 | 32 | 300 | 20,000 | 226 | 461,910 | **Failed**: six stale marks [were late](#on-starved-cores). The other 16 checks that apply passed |
| 51990a6 | Two shared cores, `.ci/audit`, no libraries | 1 | 30 | 5,000 | 38 | 68,127 | Passed |

(a) The liar's `refuse` rightly ended the queries of subscribers that had no other relay. They now stay away meanwhile, until it serves again. (b) Relays rightly warned that a day of
summaries would not fit their disks, which the audit took for a node that had not recovered. They now keep twenty minutes.

The eleven machines were three members, two operator's relays, four relays (two of them 40 ms away with 0.5% loss each way), the liar and the recorder, at MTU 1,500 with CUBIC. Their
faults were scheduled from outside and are counted as scheduled: power losses that dropped unsynced writes (four of all members at once, and ten that also wiped a disk), partitions one way and
both, every subscriber cut off, pauses, slow disks and narrow links. Of 180 million trades none was lost, and a copper window of 390,195 trades was exact. Each relay's machine also ran
`watch --cursor` into a file: through 33 real power losses, 61,027 results had no gap or repeat.

### On starved cores

Four shared cores are too few for 400,000 trades/s: in seed 31 members and relays were up to 22 s behind at times. Nothing was wrong, lost, skipped, repeated or falsely fresh. Two checks failed, and neither was changed.

- **13 stale marks came 0.5 to 2.2 s late**, all from the two subscribers that hold 13 market-wide queries each. In the worst, the process printed nothing for 2.5 s amid a catch-up. A client verifies and keeps its timers on
  one thread, which is the likely cause. With the same queries and rate on eleven machines, the latest mark was 25 ms late.
  In seed 32 one of them was silent for 1.6 s while the others ran, just before the catch-up of a board with `qty >= 5`. Alone at that rate, such a catch-up is 4.6 MB and takes 0.15 s of processor. This is not fixed.
- **A member's replacement took over 120 s.** History is fetched at a low priority, and another member then needed about a minute for 17 files. That points to the lack of processor, but the new member's own progress was not recorded.
  The audit then killed the old member, and so waited in vain for it too. `members replace`, repeated by hand during the run, returned in 0.1 s.

## After the last fixes

On 32 cores, `.ci/audit --seconds 120 --rate 400000 --subscribers 12 --old PROGRAM` (seed 114221) passed all 18 checks on the code of 51990a6. The latest stale mark was 30 ms past its time.

## A second reading

Another model that wrote none of the product listed the promises in the requirements and the manual afresh, and looked for each in the audit. These were missing:

| Promise | Check that was added |
|---|---|
| An acknowledged trade is in a signed epoch within 500 ms | It was inferred from `status`. Now, while no other fault can hit the exchange, a stranger must hear the head within 500 ms of the acknowledgement |
| No trade is backdated | A publisher of one row starts every few seconds, in outages too. Its trade may be at most 500 ms older than its start, which is what a slow clock is allowed |
| Losing the leader or a relay costs little | Both were faults with no deadline. Now results must be on time 3 s after the first, and throughout the second |
| A cut gets nobody refused | As it says |
| One damaged datagram is a loss | A fault damages one for each subscriber, and excuses no blame. Clients that take only streams are never excused |
| `--prefer` and `ALIGNED TO` | A return to a relay that was frozen, and an 8 s step aligned to a time in a zone at +05:45 |

The deadline for finding the last relay after a halt was still the first release's 37 s. It is now 13 s: three relays at the slowest pace of a search, and the usual 5 s.

**A wrong guess.** The first deadline for a return to a preferred relay, about 11 s, presumed that the first tries succeed. In its trial (seed 41, three saturated cores) 5 subscribers of 24 took 15 to 32 s. The likely cause is that a busy relay
drops such tries, as the rules allow. The manual sets no deadline, so the check now allows the longest pause between tries, 38 s, and the usual 5 s.

### Late stale marks were the client's fault

[Starved cores](#on-starved-cores) only made it visible. The client read and verified up to 256 MB before it ran a timer or gave an event, and a first window or a catch-up that is mostly proof never fills its queue.
On an idle core, with 45 s of history at 400,000 trades/s, a query of 100 ms steps was watched beside a second that had just joined:

| The second query, over 60 s | The first one's longest silence | The client's processor time in it |
|---|---|---|
| A count for each symbol with `qty >= 5` | 0.20 s | 0.13 s |
| A count with `qty >= 2 AND price > 50` | 0.97 s | 0.96 s |
| Four of those | 1.13 s | 1.12 s |

On a core half as fast, the silence passes 2 s with no `stale`. That breaks the promise that a timer marks staleness, although nothing is called fresh that is not.

The client now reads ahead for 50 ms at most (d591b51). The same watch then had silences of 0.2 s, but that proves little: those first windows had meanwhile become a tenth as costly. `crates/client/tests/reading.rs` now shows it: a result waits for at most 0.2 MB of later proofs, and without the limit for 35 MB.

### Runs of the second reading

Every run is listed, besides the trial of seed 41 and one rehearsal of `record`, which passed. Those on one machine had both libraries, and shared it with other work. Clients were also killed or paused about six times a second.

| Commit | Where | Seed | Seconds | Trades/s | Faults | Results | Outcome |
|---|---|---|---|---|---|---|---|
| 16be91a | 3 cores, upgraded | 42 | 180 | 3,000 | 155 | 336,477 | **Failed**: one result was printed as fresh at 4.0 s (a) |
| 2220d4a | 3 cores, upgraded | 43 | 200 | 3,000 | 151 | 345,991 | Passed |
| 5ada62a | 3 cores, five members | 44 | 240 | 3,000 | | | No verdict: the machine's disk was full |
| 5ada62a | The same | 44 | 240 | 3,000 | 217 | 387,750 | Passed |
| 10c952d | 3 cores, upgraded | 45 | 220 | 10,000 | 178 | 306,748 | Passed |
| 406b589 | 10 cores, upgraded | 961434 | 540 | 400,000 | 326 | 859,800 | **Failed**: one wait of 2,247 ms (b) |
| f70d187 | 7 cores, upgraded | 849318 | 170 | 400,000 | 111 | 345,162 | Passed |
| f70d187 | 3 cores, five members | 314939 | 240 | 3,000 | 187 | 365,848 | Passed |
| f70d187 | **Eight virtual machines**, with Python of 406b589 and no JavaScript | 419241 | 165 | 400,000 | 27 scheduled, and the lies | 276,989 | **Failed**: the wait for every node to recover (c) |
| e51f283 | 7 cores, five members | 941197 | 330 | 20,000 | 266 | 459,088 | Passed |
| 10d432b | 7 cores, upgraded | 743233 | 220 | 400,000 | 175 | 362,706 | Passed |

No check was changed after these runs. Those on one machine had 1,766 faults in all, and only the last ran the final code.

(a) The audit had stopped that Python process amid a burst of results, when this one was 296 ms old. It was the first line after the process woke, and the next were stale. The library judges freshness just
before it returns, so the stop probably fell between that and the adapter's first byte, which no client can prevent. The record cannot prove it.

(b) One subscriber of six, while a follower had a narrow link. Other programs were using seven of the cores until about then, and these subscribers had been up to 2.6 s late when they joined. So starvation is likely, and not shown.

(c) The audit waits until `status` has no warning. All nodes were level and missed no file, but each relay rightly warned that its 8 GB disk would fill within 6 hours: the run should have set `--max-disk`.
The other 12 checks that apply passed, over 66 million trades. The faults were power losses that dropped unsynced writes, two of them of all members at once, partitions, pauses, a slow disk and a narrow link.
The nodes' own notes confirm 24 restarts after a power loss; the other faults are counted as scheduled. On each honest relay's machine, `watch --cursor` went through four power losses with no gap or repeat.

## A third reading

The manual was halved, and the feed, the relay's admission and backups changed. A model that wrote none of the product compared the promises with the audit again. Two had no check:

| Promise | Check that was added |
|---|---|
| Where UDP is blocked, the feed and subscribers go by TCP | Any node can lose its datagrams for a few seconds, amid other faults. And a far relay loses them while its subscribers have no other. They must be on time after 10 s: the manual's 8 s until a stream is tried, and 2 s to catch up |
| A backup holds every trade acknowledged before it | Every restore had relays that held those trades too. Now relays are cut off, 1,000 trades are acknowledged, and a backup is taken just before all members are wiped |

To see whether the second can fail, its last backup was left out on purpose (seed 102). The audit reported 4,001 violations of "kept" and 4 epochs with two heads.

**The first found a fault.** Subscribers of one named relay were silent for 13 s, while those on TCP never turned stale. Their one early try of a stream probably came while the relay's own feed was changing to TCP, and the next came much later.
It repeats with no load: drop a relay's UDP for good, and its TCP for 3 s.

| Build | Longest silence of three subscribers that name the relay | Of three that take it from the list |
|---|---|---|
| 4232027 | 12.7 to 12.8 s | 4.0 to 4.1 s |
| 40ca3f1, with the fix of 3d4a605 | 4.0 to 4.1 s | 3.9 to 4.1 s |

The audit's scene depends on timing: seed 103 passed it before the fix, and the final runs played it only twice. So the table is the better evidence.

### Runs of the third reading

Every run is listed, besides seed 102 and one rehearsal of `record`, which passed. All had both libraries. Faults are those that hit, and clients were also killed or paused about six times a second.

| Commit | Where | Seed | Seconds | Trades/s | Faults | Results | Outcome |
|---|---|---|---|---|---|---|---|
| 4232027 | 3 cores, upgraded, with the far relay without UDP as the only timed scene | 101 | 120 | 3,000 | 89 | 309,524 | **Failed**: that scene |
| 8a4d027 | 3 cores, five members | 103 | 200 | 3,000 | 140 | 367,949 | Passed |
| A draft of delivery that was not kept | 3 cores | 104 | 200 | 3,000 | 167 | 329,750 | Passed |
| 40ca3f1 | 9 cores, upgraded | 918511 | 450 | 400,000 | 290 | 707,478 | Passed |
| 40ca3f1 | Shared, upgraded | 280789 | 600 | 3,000 | 391 | 908,982 | Passed |
| 40ca3f1 | Shared, five members | 873172 | 600 | 3,000 | 352 | 894,037 | Passed |
| 40ca3f1 | Shared | 271097 | 600 | 10,000 | 426 | 911,195 | Passed |
| 40ca3f1 | Shared, five members, upgraded | 850259 | 600 | 3,000 | 374 | 876,121 | Passed |
| 40ca3f1 | Shared | 867311 | 600 | 3,000 | 403 | 863,056 | Passed |
| 40ca3f1 | **Eight virtual machines** | 954252 | 240 | 200,000 | 25, and the lies | 263,589 | Passed the 13 checks that apply |

No check or limit was changed after a run. The six runs of 40ca3f1 on one machine went side by side, with `--subscribers 12`, and the five "shared" ones saturated the same 15 cores. Of their 2,236 faults, 594 were spells of lying.
Another 87 hit nothing and are not counted. The bluntest were the last relay after a halt (7 hits of 12), a lagging relay (5 of 8), a drain (7 of 11) and the liar's old list (16 of 26).

| The worst in those six | Seen | Allowed |
|---|---|---|
| Age of a result marked fresh | 1,913 ms | 2,000 ms |
| A stale mark past its time | 422 ms, and 159 ms at 400,000 trades/s | 500 ms |
| From an acknowledgement until its head was heard | 198 ms | 500 ms |
| A wait in a timed scene | 1,459 ms | 2,000 ms |

At 400,000 trades/s none of 188 million trades was lost, and the largest window that was checked had 420,781.

The eight machines were three members, three relays (two of them 40 ms away with 0.5% loss each way), the liar and the recorder, at MTU 1,500 with BBR. The servers had two cores each, which is why the rate was halved.
They met 14 power losses that dropped unsynced writes, 7 partitions, 2 pauses, a slow disk and a narrow link. Three of the power losses took all members, two took all honest relays, and two also wiped a disk.
The nodes' own notes confirm the 24 restarts; the other faults are counted as scheduled. With `--max-disk` and a short retention, `status` ended with no warning.
On each honest relay's machine, `watch --cursor` went through three power losses: 8,608 results had no gap or repeat.

## A fourth reading

The feed's bodies now go in columns, and backups wait for every member's answer. The audit needed no change: it hears only heads, and repeats a backup or a replacement that fails.
Every run is listed. All had both libraries and `--subscribers 12`, and results include those checked in part.

| Commit | Where | Seed | Seconds | Trades/s | Faults | Results | Outcome |
|---|---|---|---|---|---|---|---|
| 2984435 | 6 cores, upgraded, no LTO | 105 | 25 | 3,000 | 30 | 144,432 | Passed |
| 87e18d4 | 9 cores, upgraded | 568569 | 450 | 400,000 | 304 | 726,944 | Passed |
| 87e18d4 | Shared, upgraded | 684534 | 570 | 3,000 | 372 | 853,175 | Passed |
| 87e18d4 | Shared, five members | 642784 | 570 | 3,000 | 376 | 839,940 | Passed |
| 87e18d4 | Shared | 952481 | 570 | 10,000 | 386 | 820,871 | Passed |
| 87e18d4 | Shared, five members, upgraded | 393175 | 570 | 3,000 | 370 | 830,870 | Passed |
| 87e18d4 | Shared | 235571 | 570 | 3,000 | 416 | 905,723 | Passed |

No check or limit was changed, and no run repeated. The six of 87e18d4 went side by side, and the five "shared" ones saturated the same 17 cores. Of their 2,224 faults, 575 were spells of lying.
Another 94 hit nothing and are not counted. The bluntest were the liar's old list (17 hits of 26), the last relay after a halt (8 of 12), a drain (7 of 10) and a full link (28 of 38).
All 10 replacements of a member finished. Of 94 attempts at a backup 12 failed, as they may amid faults; their causes were not traced.

| The worst in those six | Seen | Allowed |
|---|---|---|
| Age of a result marked fresh | 1,913 ms | 2,000 ms |
| A stale mark past its time | 263 ms | 500 ms |
| From an acknowledgement until its head was heard | 221 ms | 500 ms |
| A wait in a timed scene | 1,427 ms | 2,000 ms |
| A move from a useless relay | 4,839 ms | 5,000 ms |

At 400,000 trades/s none of 188 million trades was lost, and the largest window that was checked had 428,159.
This build was not audited on separate machines, so it met no real power loss. Every subscriber was cut off only three times, which says little of [the door's rule after a cut](after-a-cut.md#no-pause).

### Relays that answer and then withhold

Nothing that a relay says should slow a stale subscriber's search. The test of that has one relay speak, and fails on the code with [the pause](after-a-cut.md#no-pause), as it should.
Several that each return a cookie and then withhold still slow the search, towards half its pace. Each is owed a Bye, which is paid from the steps' budget. This is not fixed.

These are simulated, by datagram, for one subscriber and 60 relays after 3 s of silence. Each cell is the seconds until a result, over seeds 0 to 2.

| Bad relays before the first honest one | They are silent | They return a cookie and withhold | The same, with the Bye taken out |
|---|---|---|---|
| 3 | 0.8 to 1.0 | 0.8 to 0.9 | 0.8 to 0.9 |
| 10 | 2.6 to 2.8 | 3.1 to 3.6 | 2.4 to 2.9 |
| 20 | 5.4 | 8.3 to 8.8 | 5.1 to 5.5 |

With the pause, 20 such relays took 10.3 to 10.6 s. A home that is heard and withholds adds up to 0.5 s to the passing of 20 silent ones.

# Sharing the work of live updates

Cohorts have since been removed, and runs are made sooner: see [expected pieces](expected-pieces.md).

**Problem.** A relay core held 15,300 subscribers of `audience.toml` by datagram, and was to hold 36,000. It held 35,100 of the standard mix on sockets and 51,100 with raw frames, and was to hold 50,000 and 85,000.
A profile of `audience.toml` showed that a third of the live threads' own code made lanes' steps again for each watchlist. The steps that were prepared covered neither `open` over a second, nor half a second, nor lanes past the first 2,048.
The relay also sent 3.2 packets a subscriber-second, where the queries need about 2.5.

**The targets are missed.** [Performance](../docs/performance.md) has the figures of the final build.

## The limit

A subscriber of `audience.toml` needs 2.27 trains a second, whatever the relay does: 1.2 for alerts, 0.45 for watchlists, 0.36 for single symbols and 0.26 for the rest. A train is one send, since the kernel or the card cuts it up.
This account is from one run of 30,000 subscribers on an idle 32-core EPYC, at dc6da506, which has the first four changes below. It took 1.32 cores, which is 22,800 subscribers a core.

| Part | µs a subscriber-second |
|---|---|
| The kernel in the live threads, at 7.3 µs a packet with its interrupts | 18.1 |
| Following the feed: 0.17 core, whatever the crowd | 5.6 |
| Other threads, and interrupts on idle cores | 8.2 |
| The live threads' own code | 12.0 |
| All | 43.9 |
| The target | 27.8 |

So sending and the feed alone allow 42,000 a core, and with no proving at all that run would have held 31,000. The target needs raw frames, `ON CHANGE` for the alerts, or a larger crowd to share the feed.
The same build held 57,300 of the standard mix with raw frames. There the kernel took 8.0 µs and the relay's own code 7.7, of a target of 11.8 for everything.

In this virtual machine an interrupt seems to cost about 18 µs, going by the samples that follow one. Each renewal and acknowledgement causes one.

## How the changes were measured

`cargo run --release --example proofs -- serve WORKLOAD SUBSCRIBERS` runs the live threads' code without sockets. Its thread has a name of its own while it serves, and the figures are a profile's samples under that name.
The machine was very busy, so only builds that ran side by side compare. Three copies of one build differed by 3%, and later runs by up to 7%. Small changes were instead switched by the epoch's number within one process.
Each figure is one run, in µs a subscriber-second, with 30,000 of `audience.toml` or with 60,000 to 100,000 of the standard mix.

| Change | `audience.toml` | Standard mix | Outcome |
|---|---|---|---|
| Steps of any length, made on demand for 32 neighbouring lanes and shared by all threads | 16.1 to 13.1, and 0.4 less on the feed's thread | | Kept (a612e8bc) |
| Paths by bit masks and not by recursion, and fetching ahead for all of a lease's queries. Not measured apart | 13.1 to 11.7 | 4.3 to 4.9 with the row above, which dropped the prepared anchors | Kept |
| A short way for an update that is nothing but steps | 12.5 to 10.0 | 4.9 to 4.9 | Kept |
| One phase for all queries that a joiner starts together | 95,000 to 74,000 packets a second in the whole benchmark | Nothing: one query each | Kept (aa5d6627) |
| Cohorts: a lane's whole update is proven once, and a member gets a copy with its id | 14.2 to 14.0, and 15.0 to 14.4 | 6.6 to 6.4, and 6.8 to 6.8 | Kept (566d4ae7) |
| A flat copy of the directory's digests, for the paths of lists | 9.1 to 8.5 | Nothing | Kept (93d00987) |
| Fetching a run's index before its pieces | 9.1 to 8.5; with the flat copy 8.3 | Nothing | Kept |
| A peer's route kept in its lease, in place of a table | | The lookup had taken about 0.6 with raw frames, and is gone | Kept (17522fdb) |

All together, against 199e271d on the busy machine. The new build, a79ebd4c, also has shorter proofs and another policy, which these figures cannot tell from the changes above.

| Measure | Before | After |
|---|---|---|
| The live threads' own code, 30,000 of `audience.toml`, µs | 17.3, 15.8, 15.4 | 11.3, 10.7, 9.8 |
| The same, 100,000 of the standard mix | 5.1, 5.2, 4.9 | **4.9, 5.0, 5.0: no gain** |
| A real relay with 4,000 of `audience.toml` and 100,000 trades/s: live and rebuilding threads, ms a second | 256, 262 (none held), 252 | 247, 220, 222 (3,960 held) |
| Its peak memory, MiB | 545, 526, 542 | 546, 523, 517 |
| Its first results, p99 in ms | 105, 186, 68 | 58, 99, 72 |
| One of two relays killed under 2,000 subscribers: the longest wait, p99 in ms, one run | 199 | 213 |

Sharing changes no update, which `forest/tests/steps.rs` checks byte for byte. At first that test had too few queries to make a cohort, and passed with every cohort's id wrong. It now has enough.

### Cohorts gained little

A prototype had suggested two fifths of the standard mix's own code. Here they gain 0 to 4%, which is near the noise. Once a lane's step is shared, the rest of its update is a signature and a short path.
What remains is reading the lease and its queries, at six cache lines a query, and the order of turns. The prototype kept members in dense arrays, and had no leases, repairs or admission.
Such arrays here would be a second copy of every cursor, which each repair, merge and refusal must keep true. They were not built.

### When to make a shared piece

Making every piece in every epoch would cost a small relay more than it saves. So a run of 32 is made once some of its pieces have been made singly. My first guess was 3, and a real relay with 2,500 subscribers then gained nothing.

| Steps made singly before their run | 3 | 6 | 12 | Never |
|---|---|---|---|---|
| µs a subscriber-second, with 3,000 | 25.9, 25.6 | 22.3, 21.1 | 21.0, 22.5 | 24.4 |

It is now 8. No thread waits for another to make a piece. The pieces are freed with their view: a relay with 2,500 subscribers peaked at 842 and 826 MiB with them, and at 852 and 840 without.

### Phases

A relay asks a crowd of joiners to spread their first results over up to a second. Each query drew its own delay, so a subscriber's four queries could fall due in four epochs, for good. Now a subscriber draws once.
The crowd is spread as widely as before.

A query that is added later still starts at the present, and so mostly has a packet of its own. Its phase is not free to choose.

| Option | Why not |
|---|---|
| Start at the others' next result | The first result comes up to a step later |
| Start at the others' last result | The first window could lack a trade that was acknowledged before the query was asked |

### Routes for raw frames

The table of routes was keyed by address and port, with a hash that has no key. Every answer to a stranger added an entry and used up a question to the kernel, and at 262,144 entries all were forgotten.
Now each lease keeps twelve bytes for its driver, and strangers are answered by the socket.

With the route at hand, frames are written straight into the ring. That gains nothing by itself. In a relay that switched with each batch, it took 57 samples, and queueing the trains first took 56. It was kept for its shorter code.

## What did not help

| Option | Finding |
|---|---|
| A smaller store of recent trains, so that it does not sweep the cache | 11.2 against 11.3 with 64 KiB in place of 16 MiB |
| Not fetching the paths of lists, or nothing of lists | Up to 12% worse |
| Fat LTO with one codegen unit | The live code gained 12% and 4%, and rebuilding 1% and 7%, in two pairs. That is about 3% of a relay, for a much longer build. Not taken |
| Tuning the rebuild | Not tried. On this market a fifth of it is SHA-256, and no other function has 7% |
| Renewing a lease just after an update, while the relay is awake | Not tried. It would spare wake-ups and no interrupt, which I put at 2 to 3% |

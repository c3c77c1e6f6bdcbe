# What a subscriber must trust

**The problem.** `tickproof-core` had 8,161 lines, of which 3,008 were the subscriber, and most of those failover policy. Its nine `impl Subscriber` blocks could
all write to the nonces, the bound and the queue of results, and one did so wrongly: a clock jump forgot the bound and kept the nonces, which lived on the links,
so an answer from before the jump made results fresh again. The policy was also about to be replaced.

**The choice.** One type, `Verifier`, owns keys, subscriptions, nonces, the bound, the stale timers, the recorder and the queue. Policy hands it
claims and reads back cursors. The old policy was first moved onto it unchanged, and passed its 94 simulation tests at the first run.

| Question | Chosen | Against |
|---|---|---|
| Who holds nonces | The verifier, which tries an answer against its newest 16 | A token that the policy keeps and hands back needs no table, but ties an answer to a connection |
| How an update comes in | The policy iterates a bundle's claims, sees where each says it belongs, and then offers it | One call for a bundle is simpler, but the policy could not set a late update aside unchecked |
| Who makes events | The verifier, in the form that applications see. The result variant cannot be built outside the crate | A generic queue with the policy's own notices keeps relays out of the crate, but the policy would then copy `fresh` into the final event |
| Stale timers | An ordered set in local time, rebuilt when the bound moves | The old scan of every query on every update |
| Time | The latest reading ever passed in | Trusting each `now` lets a caller with an old one make an old result fresh |

A verifier with one query and one nonce takes 1,320 bytes before its first update. An update of one symbol's VWAP under a head already checked took 3.7 to 4.4 µs with 100
queries in one verifier, and 5.0 to 7.3 µs with 10,000 (three runs each, the test profile, a shared machine).

**The signature check** is the library's `verify_strict` alone. [The table of multiples](signature-check.md) stated its conditions a second time, to save 11 to 20 µs a head.

## Recordings

Anyone could cut results out of a recording and put a header at the cut, since a header started every query afresh. Forbidding joins would break resumed
recordings, and a hash chain proves nothing, as the editor can recompute it. So the checker collects each query's epochs over the whole file and fails on a gap. It knows a query by its
meaning, or a new number or spelling would hide one. That takes one map entry for each result and each head.

Comparing heads did not suffice to catch two histories, because a catch-up proves an epoch's result under a later head. Results are compared too.

A recording under a retired key cannot be told from one by that key's thief, short of a chain of heads from a later key back to it, which is a head for every epoch between.
The checker therefore verifies it to the end, says that only the key is at fault, and leaves the decision to whoever knows the file's age.

## Relay lists

`feed.toml` did not say which signed list it was copied from, so any signed list replaced it. It now has `list_serial`. An older file cannot be dated, so its
relays are kept beside those of any signed list. That costs a try at a relay that was removed; the other way round, one relay could hide all the others.

## Size

The aim was under 5,000 lines without tests, comments and blanks. **It is missed, at 5,587.** From 5,593, [short forms](short-forms.md) added 210. Reading a recording's file, finding its gaps and comparing
queries' meanings moved to `session`, which took away 280. Each recorded result is still made by the verifier.

What no promise rests on and is still there comes to about 230 lines: signing, the feed file's text, the writers of frames, and news of relays among the events. Each is a method of a
type that the verifier needs, or is used by most crates. Even without them the aim would take the 260 lines of format 1 too, and those make verified results.

No files of the crate import each other in a circle. They did, through the epoch's number and the public key, the timetable, the stopwatch's slack, the update that each kind of window reads, and a query's number.

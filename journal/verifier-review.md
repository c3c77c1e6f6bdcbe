# Trying to break the verifier

The question was whether any relay can make a subscriber accept a wrong, skipped, repeated or falsely fresh result, panic,
hang, use much memory, or reject honest relays afterwards. The methods were reading, property tests against the
[oracle](oracle.md), and fuzzing.

## Wrong results that verified

Neither needed a liar, and in neither was a hash wrong. Both were in the rules that prover and verifier share, which
is the price of sharing them: the two agree even when they are wrong. Live tests with a small first window passed both.

**A span cut by both a filter and a piece.** A first window comes in pieces, and a span that the subscriber holds belongs to
the piece that it starts in. So the next piece skipped it. But a span that the filter cuts is opened, not held, and only up to the
piece's end; the rest was never sent. Reading suggested it, and the first run of the tests showed it with an honest prover:
a count of 22,408 where 37,341 was right. The subscriber also lacked held nodes that the relay later split, and then rejected
the honest relay with "bytes left over". A full-rate run before the fix saw that message twice. The fix is a fourth use of a summary,
`Begun`: skip it if it settles the filter, and open it otherwise.

**A catch-up on a feed younger than the window.** The leaving edge split held spans from the first new window start on, and
dropped what lay before. That assumes that every result of the update starts there or later, which is false while windows still reach back
to the genesis. Reading had gone over this very line and judged it right. The property test found it at seed 0.

The test that matters most lets a relay end an update at any epoch and then hands the cursor to an honest one. For that the prover gained
`advance_to`. The honest prover cuts only past 256 KB, which small random markets rarely reach. With that limit set to 900 bytes, each of
the five property tests passed on 600 further markets of 30 queries.

## Memory

| Finding | Before | Now |
|---|---|---|
| Two bytes of false proof made one finding, kept until the root was compared | 4.2 MB took 654 MB, and a frame may be 64 MiB | Under 32 MiB |
| One short update could complete 256 results with a row for every symbol, and an honest catch-up did | 1.28 million rows at 5,000 symbols | At most 65,536 rows, or one result |

For the first, always checking the root before collecting would hash every proof twice. Smaller findings would only lower the
factor. So a walk keeps 65,536 findings, and a proof with more is walked again once its root has matched. Only very large first
windows pay.

## Getting stuck

A keyring kept the eight delegations seen last. On a feed with more keys than that, a relay could push the current one out with genuine
old ones before any head had retired them, and an honest relay's head would then be rejected. Now the lowest serial makes room.

## Wasting a subscriber's time

A relay that served on time could also send genuine heads without end, and was left only once checking them made a result late.
Skipping a head that equals the last would stop only that one form, as a relay has every old head, and other harmless frames too.
So each frame and signature is charged to its link, and an update that verifies pays for itself and its head. A link that is 8 s in debt
is left, with no `rejected`, since nothing false was sent. In the simulation 100 spare heads a second are tolerated, and 2,000 are not.

## Staying on a bad relay

A second reading followed the change to bars and columns, the key table and the rules for full links. It found no wrong result, and four
ways to keep a subscriber stale beside an idle honest relay. Each rule excused a delay on evidence that the relay in use could make up alone.

| The relay in use | Longest wait before | Now |
|---|---|---|
| After a change of key, answers every nonce "under the old key", which was excused before any signature was checked | For good, once the bound had expired | Never stale: only a nonce made before the change is excused |
| Announces 150 ms of lateness, starts probes with short pauses, overtakes them, and falls silent | 39 s | Under 2.5 s: its word alone holds no stale query |
| The same with no notice, but always 350 ms late, so that all relays seem to be | 24.6 s | 2.1 s: only probes that told of another relay count |
| Is as slow as the second on an ordered list, which got every probe, as an overtaken one left no mark | 48 s | Under 3 s in the scripted case: 400 ms without an answer rests a relay |

The storms cannot see these, as they ask for recovery only after every relay is healed. The first three came from reading. The fourth came from a
search that leaves one relay honest, gives the others 25 random spells of trouble, freezes them, and reports the longest time with no fresh result. Over 400 seeds
that is now 3.3 s with one bad relay and 12.2 s with two.

## Found nothing

- Nineteen ways of doctoring a history, at four moments and for nine queries, whole and spliced into the genuine proof.
- A flipped bit, a truncation, an insertion and a deletion at every byte of those 36 genuine updates, and of a delegation, a head and a time proof.
- After the change of format, the five property tests on 1,400 further markets of up to 2,300 epochs. The prover cut at 300 bytes to 256 KB,
  forgot its held spans and gathered columns, and changed between one thread and several, all at random.
- The key table against `verify_strict` on 194,892 signatures: keys and `R` of small order, of mixed order and not canonical, and `s` not reduced.
- 4,500 storms with notices of lateness, refusals as congested and spare heads added.
- Reading the freshness clock: a relay can make the bound only too high.

The fuzzers found nothing in the product, and one bug in the oracle. They ran on one core each, with overflow checks, for between
40 seconds and 16 minutes, which is short. Inputs tried:

| | `query` | `frames` | `update` | `subscriber` | `cursor` | `upstream` |
|---|---|---|---|---|---|---|
| At first | 3,183,218 | 704,135 | 802,079 | 468,854 | 507,912 | 560,794 |
| The new format, 4 minutes each | 2,828,037 | 1,658,579 | 447,456 | 642,163 | 6,105,406 | 1,121,989 |

## Left open

- A first window with a high, low, open or close for every symbol is one frame: 9.0 MB for 10,000 symbols and 46 MB for 50,000, over 100 s. It grows
  with the logarithm of the window, and no frame may pass 64 MiB.
- Two relays that both refuse as congested, or three slow answers to probes, still hold a subscriber back by the waits in
  freshness (`docs/freshness.md` at a221f76), although another relay has room. No relay can prove either.

## A later reading

A model that wrote none of it read `crates/core`, but for the query parser, and `crates/session` at f897395, and then each change to the verifier up to c2ba4cb: held siblings, summaries
that are left out, short links and rungs, long lists, two bounds and faster integers. It found no wrong, skipped, repeated or falsely fresh result, no panic, and no way to lock an honest
relay out. Both findings were costs that a relay could choose.

| Finding | Measured | Now |
|---|---|---|
| A board that honest relays prove by tables was accepted by lanes too, and then kept a piece for each symbol and step | 153 MB against 145 KB, at 500 symbols and 650 steps, for 197 MB of true proofs | Refused for a board of sums (3048a29). A board of prices needs lanes after an upgrade, and was [bounded later](false-frames.md#a-board-by-lanes) |
| Nodes of one byte made a false proof slow to reject, and no timer runs meanwhile | 21.6 s for 64 MiB, scaled from a shorter proof on a busy machine | A walk may take one node for two bytes (3048a29): 3.6 s. Empty nodes took 4.7 s, and were [bounded later](false-frames.md) |

True proofs of the leanest trades, with one-letter names, pass that bound. The faster rebuild (b076a35) gave the heads of f897395 on 24 random markets of up to 2,200 epochs.

A body that goes ahead of its head (5d637cf) is signed as a node, under a tag that no leaf or pair has, and nothing is served or stored until a head names it. But relays now
rebuild what one exchange node says, which made a panic on a false body [matter to them](consensus-review.md#halts).

Left open: an aggregate with both bounds now opens every lane ever listed for its first window, as a filtered board does, and so shares [that limit](format-2-review.md#left-open).

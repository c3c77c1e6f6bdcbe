# Making the rewritten tests as strict as before

When [delivery was replaced](delivery-layer.md), its tests moved to the simulation, and several limits were eased on the way. A model that wrote none of the
product compared each test with a221f76 and with its own history, put the old limit back, and ran it. All figures are simulated.

## Restored

| Test | Eased to | Now |
|---|---|---|
| Lost, repeated, late or damaged datagrams from one of two relays | One relay, and 250 to 3,000 ms | Two relays and 250 ms again. The lone relay has a test of its own, in which nothing turns stale |
| No datagram gets through: no result waits 50 ms | Gone | Back |
| 40% loss: under half a connection each | Gone | Back |
| A relay dies in a catch-up | No subscriber was in one any more | A test of its own, with a catch-up of several pieces |
| Those whom it served switch exactly once | At most once | Exactly once |
| `replay` is rejected | Not required | Required by stream, as before, and `skip` too |
| An election moves at most 2 of 200 | Races were left out | All moves count where there are no races |
| No event follows `unsubscribe` | Only results and stale marks | Every event |
| A search dies down while every relay is late | Measured from 45 s | From 30 s |
| A filtered first window takes under 4,000 B | 4,500, as the window gained a page when spans were staggered | 4,000 for the old shape of one page and a span, beside 4,500 |
| Python: a query past every relay's budget | Gone, since a burst is no longer refused for good | Back, with a first window that is past the budget |

The product failed three restored limits. Two were mended: a relay that repeats itself 200 times is left within 3 s, where the test had gone to 2,000 times (1805e20), and a halt
costs under 20 packets in its seconds 20 to 40, where the test had waited 40 s (91f0bbb). The third is [below](#stalling-machines).

New tests cover a front that speaks only TLS 1.2 from Python (it fails without the client's `tls12` feature), and a liar of every kind on 10,000 mostly idle symbols.

## Where the old limit contradicts a rule

Each now has the limit that the [rule](../docs/delivery.md) gives, and no more.

| Old limit | The rule against it | Now |
|---|---|---|
| A waiting joiner finds a relay that returns within 3 s | A joiner's pauses grow to 8 s, give or take a quarter | 30 s for three relays, where it had been eased to 40. The worst of 24 phases took 23.1 s |
| Refused joiners come in within 4.5 s | The same | 10.3 s, where it was 11 |
| One seat among 120 relays is found in two minutes | The same: 120 pauses are 16 minutes | 12 relays in two minutes |
| 15 or 117 full relays are passed in 1.2 s | Four packets a second | 250 ms a relay, and 1 s by stream |
| After an outage of 40 s, a relay that returns is found in 2.5 s | Under one packet a second after two rounds of the list | 2.5 s by stream. 7.5 s by datagram, where it was 9; the worst of 12 phases took 7.2 |
| A halt costs under 12 packets and no connection, and lateness everywhere no connection | Nothing that a relay says slows a stale subscriber's search | The budget |
| A killed relay is left within 100 ms | Small updates have no connection, so no reset tells of the death | 100 ms by stream. By datagram 1 s, the old limit for frozen relays; it takes 510 ms |
| A joiner asks no second relay during an election | Its first steps come at the pace of a search | Nobody has moved, and the extra leases have lapsed, 5 s later |
| Announced lateness is neither repaired nor probed | A relay's word moves the deadline only as far as its cap | A steadily far relay is not asked for repairs |
| Nobody moves from a relay that loses datagrams | The first update that verifies wins | They may move |
| All 40 subscribers end on the honest relay of two | Races, which meet a liar's honest first second | 35 of 40, where the count had been dropped. In the simulation each catches the liar exactly once |
| A time proof for another nonce, or a relay behind a retired key, gives `rejected` | A replayed request draws an old answer, and a relay that lacks an epoch is silent | No result, and the subscriber leaves. The verifier's own tests require both errors |
| No honest relay is blamed for damaged datagrams | A bad train is a loss only the first time | See below |

### Blame for damaged datagrams

The first release never blamed a relay for a datagram, and could afford that since every subscriber also had a stream on which a liar showed itself.
A checksum on each train would have passed the old test, and proved nothing: UDP has one, and whoever mends that can mend another.

So the rule stays, and its tests now excuse no more than it does. The simulation had excused any blame once a relay's line had damaged two datagrams of anybody's; now both must
have gone to that subscriber. A new test damages one datagram of each of 600 subscribers, and allows no blame. The audit does the same with real packets, and excuses no client that takes only streams.

## Stalling machines

Recovery on stalling machines had meant under 5% of results late, then under 10%, and by f70d187 one run missed that too, with 10.3% in the eighth second after a cut. With no cut at all, the same run has 13.9% late
in that second. So the test measured one bad stall, and not the recovery. It now takes off what a twin with the same stalls and no trouble makes late, and allows 5% again.

**Open:** that stall. Its 13.9% is a cost of the product that no test limits. After the cut, the same second had 6.4% at f897395; with one seed, that may be chance.

## The publishing tests of 0.4.0

Ten went when [every stream got a name](telling-repeated-runs.md). A model that wrote none of their successors compared the bodies. The product passed every check that was put back.

| Check | Now |
|---|---|
| A file that was saved in another way resumes its stream. A shorter one is refused, and so is redirected input. A refused run makes no `--acks` | Back, in `a_stream_s_rows_are_known_however_they_are_saved_or_given` |
| An unnamed input is known under another encoding or other columns, and with its last ignored field cut | Back, in `an_unnamed_input_is_known_by_its_text_in_any_encoding_and_with_its_last_note_cut` |
| A day that shares only its first trade with an unnamed one is new | Back, in `a_day_that_has_only_its_first_trade_in_common_with_an_unnamed_one_is_new` |
| Grown, cut, edited and compressed copies are refused, and the checksum of text never changes | Kept in `no_form_of_an_unnamed_input_is_published_again_under_a_name` |
| A cut pipe is resumed, and the command resumes a library's stream | Kept in `a_pipe_s_last_line_is_not_published_without_its_end` and `a_run_whose_acknowledgements_are_no_longer_kept_is_told_how_to_go_on` |
| A run with no name is refused for its likeness, never starts under `--resume`, is told the names of pipes, and stops a rival | Gone, since `no_input_is_published_without_a_name` |

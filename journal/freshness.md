# Proving that a result is fresh

**The problem.** A relay can play a genuine stream a few seconds late, and every proof in it verifies. The
subscriber has to know what time it is at the exchange, to well within 2 s, and its own wall clock can be further off
than that.

**The choice.** A nonce that the exchange commits in a head gives an upper bound on exchange time, which the
subscriber carries forward on its monotonic clock. [The rules](../docs/freshness.md#the-bound-on-exchange-time) are in the manual.

## Options

100 subscribers on a simulated relay, judged by true time
(`cargo test -p tickproof-lab --test subscriber measure_the_bound -- --ignored --nocapture`). Each loser is a change of
one line in `subscriber/clock.rs` or `timing.rs`, given below, and none was committed. A cell is results falsely fresh /
results under 2 s old that were marked stale.

| Option | Falls 2.5 s behind over 25 s (23,002 results) | 3 s behind from the start (16,900) | Holds nonces for 10 s (90,502) |
|---|---|---|---|
| No nonces: go by the soonest head so far (`earliest_end` reads the floor) | 200 / 0 | **16,900** / 0 | 0 / 0 |
| The latest nonce decides (`yields_at` is 0) | 0 / 1,071 | 0 / 0 | 0 / **28,353** |
| The lowest bound, no allowance for drift (`DRIFT` is 0) | 0 / 531 | 0 / 0 | 0 / 0 |
| **The lowest recent bound, plus 60 ms** | 0 / 1,071 | 0 / 0 | 0 / 0 |

- Heads alone cannot tell a relay that was always late from one that is on time.
- With the latest nonce, a relay makes results of 26 ms look stale at will. No test caught that variant, so one was added.
- Without the allowance, the test in which a clock loses 200 parts in a million fails.

**The price.** The youngest result marked stale was 1.846 s old with the relay 1 ms away, and 1.786 s at 21 ms. Of
that margin, 60 ms is the allowance and up to 100 ms is that a nonce dates only to its epoch's end. It matters most to
a query with a step of 1 s, which turns stale when its next result is 1 s late: it has about 840 ms, against an
election of up to 700. Committing each batch of nonces with its time within the epoch would win back 50 ms on
average. That was not built.

## What building it taught

- **The bound is the wrong clock for failover.** It is too high by the nonce's way to the exchange and part of an epoch,
  which would eat much of a 300 ms patience, and all of it on a long link. So the subscriber also keeps a *floor*, from the
  head that came soonest after its end, and a result is overdue against that. The floor alone would accept a relay that
  was slow from the start, so it is never taken as more than 500 ms below the bound. The floor never decides freshness.
- **A constant allowance and a life of 240 s** replace a bound that grows with time. Timers then stay fixed between
  nonces, so a result moves no timer earlier and the usual path touches none.
- **A slow answer is not always a relay's doing.** A nonce made in an exchange outage is answered when that ends, and
  its bound is too high by the wait. Hence a slow answer is followed by another nonce at once, with backoff.
- **Freshness is judged when the result is taken.** The Rust client has no background task and no channel, so there is
  no second queue to age in. `watch` syncs its cursor before printing, and so judges again after that.
- **A resume from a saved cursor waits up to 500 ms for its nonce** before it subscribes, or its first results would
  arrive with no bound and be marked stale. A failover has a bound already, and does not wait.

**Not covered.** A monotonic clock that stands still makes results look fresh until a newer head or nonce corrects
it. The Rust client reads `CLOCK_BOOTTIME` on Linux; no real suspend was tried, only a simulated stop.

## The gap after the verdict

[An audit](audit.md#fresh-across-a-pause) caught a Python subscriber writing a result as fresh after a pause of 3.2 s. Whatever happens between the verdict and the application's
first look at the result goes uncounted, so the question was how much that is.

To see it often, subscribers of a 5,000 trades/s window were stopped for 2.2 s, again and again, within 3 to 5 ms of when their next result was due. A stop counts if a line that began after it was marked fresh.

| Python | Stops | Fresh across one |
|---|---|---|
| As it was, beside the next row | 528 | 6 |
| Judged after the result is built | 528 | 6 |
| As it was, beside the next row, on busier cores | 2,282 | 31 |
| Judged last, and the last result kept alive (e07460a) | 2,274 | 3 |

I was sure that the cause was judging before the window was slid and the result built. Mending that changed nothing. The gap was in the caller: `result = next(results)`, which every `for` loop does,
frees the previous result after the library has returned. For 500 trades with their `Decimal`s that takes 150 µs, and it grows with the window.

The adapter could have dropped its result before asking for the next, and the audit would have passed. Users' loops would have kept the gap. So the library holds the last two results, and frees the older
before it judges. The price is that one more result stays in memory during the loop's body, and a small result's CPU went from 37–44 to 45–48 µs on a busy machine. What remains is the return itself, which no library can cover.

The other clients had gaps of the same kind, though `watch` was caught in none of 528 stops, before or after.

- `watch` judged and then made the text. It now judges after, and makes the text again if the result has aged.
- JavaScript judged when it resolved the promise, so any work that the script did before awaiting it went uncounted. It now judges in the promise's continuation.

Both Python gaps and JavaScript's have tests that hold a result up for 2.1 s at that point, and that failed before.

# Losing no result between a client and its application

No proof had given a wrong value, and yet each client could skip or repeat results on their last few inches. Each case below was first shown
by steps that are now a test. The alternatives were weighed on paper, and only the chosen ones were built.

## One cursor

JavaScript had a cursor of its own, so each fix would have been made twice. The Rust one moved to `crates/session`, which has no I/O and compiles
to WebAssembly. With its JSON parser and the reading of times, the module grew from 484 to 575 KB.

## A resumed `SELECT *`

A resume fetches the whole window, and an application that stored `added` got 3,755 rows for 1,857 trades.

| Option | Why not, or why |
|---|---|
| Keep `added`, and add a field with the new trades | Breaks nothing, and leaves the obvious program wrong |
| Trim `added`, and keep `reset` | A program that empties its table at `reset` would lose the window silently |
| Subscribe one step earlier, and drop that result | Needs no state. Doubles the download of a window that is no longer than its step, and needs older history |
| **Store the last result's size, and give the change since that result** | The count of expired trades follows from the two sizes. A stored window carries on as if nothing had stopped |

Python and JavaScript do the last, and keep the whole window at hand in `window` and `kept`. `watch` does the first, since the reader of
one run's output has no other way to the window. A cursor of the first release has no size, and may stand before or after a first result, so it
gets one `reset`.

## Ctrl-C during `next()`

Counting a result in the last statement before `return` was thought to be enough. But Python looks for signals again after a *builtin*
returns, while the result is only on the caller's stack, and one in 2,000 interrupts struck there. No code of the package runs in that gap.
Wrapping the signal handler would fight with notebooks, and "a result counts once it has been read" would make `next(results)` unable to skip one.

The interpreter frees that result while the exception is still set. So each result holds a small native object that looks, as it dies, for a
`KeyboardInterrupt` or `SystemExit` in flight, and the session then offers the result again. The same object in a `for` loop's iterator shows that
an exception ended the loop, even if it is caught before the `with` block ends. On an interpreter without reference counts neither would fire.

## JavaScript's turns

Three faults had one cause: events were taken from the verifier inside whichever call happened to run. Replacing the last query ended the loop between
the two calls, and an `unsubscribe` some awaits deep came after an event had been taken and before it was seen. Now every event is handed over at the end of
a task of its own, when no other code is waiting to run. Browsers get that task from a `MessageChannel`, which hidden tabs do not delay.

A second `next()` rejects the first. Queueing them, as generators do, gave results to promises that had lost a race with a timer. Sharing one promise
would give `Promise.all` the same result twice. A race that is abandoned for long can still swallow one result, so `next` takes a signal.

V8 reserves about 10 GB of addresses for each WebAssembly memory, which stopped a tab at 125 clients. They now share one instance. A trap
would fail them all, loudly, and later clients get a new instance.

## The newest result

Skipping ahead inside a subscription would have put a way to skip results into the verifier, and a gap into recordings and cursors. `latest()` asks a second
subscription for the last result that has ended, and leaves the first alone. It pays for a first window each time.

## A web server in front

A feed lists one address for browsers and native clients. Using a WebSocket for every TLS relay would cost a round trip on each failover. The client
sends its own protocol first, and on seeing an HTTP answer dials again as a WebSocket and remembers that. This was tried against nginx, plain and with TLS 1.2.

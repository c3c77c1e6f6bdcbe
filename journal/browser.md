# The verifier in a browser

Timings are from Node 20 on a 32-core AMD EPYC that other work kept at a load of 20 to 130. Compare within a table.

## A page from a plain `cargo run`

The demo's page needs WebAssembly, and the command must build where Rust has no such target.

| Option | Why not, or why |
|---|---|
| `build.rs` compiles it if the target is there | Most first runs would get no page, and the same command would give different programs |
| The demo verifies natively and sends the page JSON | The page would trust a server, which is the opposite of what it is there to show |
| Fetch it on first use | Nothing is published, and the demo should work offline |
| **Commit the build** | 432 KB (194 KB compressed) in the repository for each rebuild, and it can go stale |

Only the last was built. Against staleness, the browser tests run the committed files against the current relays,
and a digest of the sources is committed beside them. Comparing the bytes with a fresh build would be stronger, but
would fail for everyone whose compiler differs. So the digest shows that the command was run after the last change,
not that nobody has touched its output. It also asks for a rebuild after a change to a comment in `core`.

The module has no generated bindings. All that crosses is numbers and bytes, and `wasm-bindgen` would add a tool
that must match the crate's version to that one command. Each client is an instance of its own, so there is nothing
to free, and a test can assert that the module imports nothing.

## The worst gap: large results

The first version (d53a0c7) wrote each event as the JSON of `watch` and parsed it. I expected hashing without SHA
instructions to be the cost of a large result, and built variants with SIMD to fix that. A profile of a first window
of about 207,000 trades, best of five, said otherwise:

| ms | Verify | Write (and build objects from the table) | Decode and parse | Handing over, in all |
|---|---|---|---|---|
| An object for each trade | 137 | 86 | 285 | 402 |
| A table and distinct texts | 87 | 81 | 1 | 82 |

The verifying code is the same in both rows, so its column shows the noise. Trades of one batch share a time, and
prices and quantities repeat. So now the JSON has each distinct text once, and a table of 32 bytes a trade refers to
them. From opening the client to the result, in new processes, alternately:

| First window | An object for each trade | A table |
|---|---|---|
| 206,758 trades | 765, 778, 978 ms; 169 MB | 411, 524, 534 ms; 124 MB |
| 945,057 trades | 2,890, 2,729, 2,898 ms; 569 MB | 1,195, 1,055, 1,131 ms; 291 MB |

Aggregates stay JSON. A table of 1,000 symbols takes about 1.2 ms to hand over and as long to verify.

## Size against speed

[download](download.md) supersedes this section.

My first benchmark ranked the smallest build fastest, at 3.6 ms of CPU for a small result against 6.4 ms for the most
optimised. It was timing the engine's compiler, which works on other threads through the first seconds and has more
to do for inlined code. The benchmark now reports a first and a second run. CPU for a result, in ms, medians of three:

| Build | Size | One VWAP | 1,000 VWAPs | 467 of 10,000 trades | 16,000 trades | The same, first run |
|---|---|---|---|---|---|---|
| `opt-level = "z"` | 376 KB | 2.07 | 4.76 | 4.33 | 37 | 99 |
| **`"s"`** | 432 KB | 1.85 | 3.58 | 3.81 | 26 | 156 |
| `3` with SIMD | 517 KB | 1.48 | 3.41 | 3.57 | 27 | 183 |
| Native `watch --json` | | 0.36 | 0.86 | 0.98 | 15 | |

SIMD gains little for a fifth more bytes, and would shut out older browsers. Live results remain four to five times
the native cost. Of a small result's 1.85 ms, a profile put about 0.5 ms in verifying and 0.1 ms in handing over; the
rest is outside the module and was not broken down.

## A clock that counts suspend

Freshness needs one, and browsers have none: `performance.now()` stops in suspend on most systems, and `Date.now()`
can be set. A laptop would wake, take the results that it had missed, and call them fresh.

- Taking the larger of the two clocks' steps at each reading runs fast, because both are rounded. Only a jump of
  250 ms or more is counted, which is over the coarsest rounding that a browser applies.
- Counting the jump is safe but not enough. If the wall clock was only set forward by 10 s, the bound is 10 s too
  high, and everything is stale until the next nonce, 35 to 70 s after the last. So the state machine gained
  `handle_clock_jump`, which drops the bound and sends a nonce at once.

The tests stop `performance.now()` by a mock, not by a real suspend. Chromium, as driven by Playwright, ignored a
request to freeze the tab, which the test noticed only because it asserted the `freeze` event. Blocking the
page's script came next, which left its other threads running. The tests now stop the renderer process with SIGSTOP, and fail if the page answers meanwhile. Real throttling of a hidden tab is not tested.

## No back-pressure

The other clients stop reading when the application is slow. A browser's WebSocket cannot. Closing the connection as
soon as the event queue fills would reconnect all through a catch-up, so up to 16 MiB waits first, and is verified
before the close is reported. A client that took nothing for 15 s while catching up on 3.2 million trades closed once,
and then yielded every sequence number once and in order.

On the relay, WebSocket is a codec without I/O on tungstenite's parsers. The payload is a byte stream, so no message
is ever assembled, and a connection has none of the two 128 KiB buffers that the library's own socket has by default.

# The verifier's download

**The problem.** On a line of 1.6 Mbit/s, 3.7 s of a page's 5.4 s to its first price went to the verifier, which was 702 kB gzipped in 0.5.0 and had grown to 777 kB.
The aims were 300 kB and 3 s, with verifying no slower. **Both are missed.** This replaces "Size against speed" in [browser](browser.md).

The second problem was the same file. As a `.wasm` beside the code, it was left behind by development servers, server bundles and test runners. Each has its own way to name an asset, and the only thing that they all carry along is a script.

## Where the bytes were

I expected time zones and curve tables. They were 57 and 8 kB of the 777. The rest is code, and no one part of it is large. These are what each part's functions added to the first packed module, of 424 kB. I found them by replacing those functions with traps:

| Part | kB |
|---|---|
| Checking recordings | 29 |
| TOML, for the feed's file | 27 |
| B-trees, of many types | 18 |
| `jiff` | 17 |
| `serde_json` | 14 |
| Cursors | 13 |
| Big integers, and the curve | 9 each |
| Data: zones, tables for floats, and messages | about 85 |
| The rest, which is mostly the verifier and the subscriber | about 200 |

## What was tried

Each row is measured on top of the kept rows above it.

| Change | Gzipped, kB | Sent, kB | Verdict |
|---|---|---|---|
| `opt-level = "s"` | 777 | 777 | |
| `"z"`, with SHA-2 and the curve at 3 | 718 | 718 | Kept. With the verifier's crate at `"s"` it is 779 |
| LZMA in place of gzip | | 546 | Kept. Brotli is 3% larger, and a page cannot count on a decoder for it |
| Panics' functions replaced with traps after linking | 705 | 538 | Lost. Their arguments and texts stay |
| The standard library built anew, with panics as traps and its small sorts | 611 | 479 | Kept. It needs unstable flags and `rust-src`, so without that the build goes on and says so |
| Operands in streams of their own, and zones' times as intervals | | 424 | Kept. The streams alone gave 39 kB |
| No check of recordings, unless `verify` is called | | 393 | Kept, as a second module |
| As base64 in a gzipped script, with the unpacker of 12 kB | | 413 | Kept |
| Context mixing in place of LZMA (93f9097e9) | | 17 fewer, or 26 with eight times the memory | Lost. Unpacking took 540 to 650 ms, against 60 to 67, at every load. I had expected a quarter fewer bytes |
| No inlining in MIR; no inlining in LLVM | | The same; 28 more | Lost |
| Offsets as differences; locals by recency | | 6 fewer; 5 more | Not worth a packer that rewrites numbers; lost |

The curve's tables are off in WebAssembly, which saves 8 kB now and 30 kB of a subscriber that signs. With the features that came meanwhile, the script is 424 kB, beside 14 kB of JavaScript before it is minified.

## Speed

My first timings, which were the best of 14 runs on a busy machine, said that `"z"` cost nothing. `js/bench/verifying.js` then showed a board and a large `SELECT *` 25 to 40% slower, while small results had gained from the curve at level 3.
SIMD, level 3 for five small crates, and a VWAP that divides in 128 bits where it can took that back. The last alone moved a board from 1.13 times its old cost to 0.92. Level `"s"` would have cost 43 kB. Not sharing generics, and the standard library's quick sorts, gained nothing that I could measure.
SIMD shuts out Safari before 16.4.

Microseconds for a result in Node 20, as the best and the median of 21 turns, on a machine with a load of about 100:

| Query | 0.5.0 | Before this work | After |
|---|---|---|---|
| One VWAP | 166, 328 | 157, 331 | 145, 190 |
| A list of three | 162, 290 | 177, 290 | 158, 236 |
| A board of 1,000 symbols | 917, 1,395 | 895, 1,248 | 870, 1,275 |
| The large trades | 148, 153 | 149, 153 | 130, 138 |
| All of 5,000 trades a second | 587, 638 | 560, 634 | 572, 653 |

A run just before the last change, which spares two lookups for each trade, had the board's median 11% and the last row's 12% over 0.5.0's. So the two large results are about level, within a noise of that size.

## The line

`js/bench/slow-line.js`, with both releases' clients on the same relay of this one, in turns. The host withheld 1.5 s of three cores' time during the first two rows, which took 80 s.

| Until a fresh result | 0.5.0 | After | Aim |
|---|---|---|---|
| Opening, in s | 5.35, 5.43, 5.37, 5.32, 5.46 | 3.78, 3.83, 3.82, 3.87, 3.84 | 3 |
| Cached, in s | 1.31, 1.37, 1.34, 1.34, 1.31 | 1.14, 1.15, 1.11, 1.16, 1.09 | 1.2 |
| Five minutes offline, in s | 10.43, 8.85, 5.51, 5.32, 10.83, 5.10 | 1.16, 0.97, 0.87, 1.16, 0.91, 0.77 | 1.5 |
| The same, in kB | 1,640, 880, 871, 833, 1,575, 864 | 16.3, 21.3, 22.7, 18.3, 22.6, 14.7 | 20 |

Loading the verifier while the feed's file is fetched took the cached time from 1.24 s to 1.13. In a run that shared its cores with ten test networks, the worst openings were 23 s for 0.5.0 and 6.9 s after.
The last two rows have `LATEST ONLY` after. Its bytes are about those of one first window, which was 11 to 24 kB in the cached openings, so three runs of six miss the aim.
Without that clause, the new client took 3.3 to 5.5 MB and 17 to 29 s on relays of d2e9011f and 997ceb2e, which is several times what 0.5.0's client takes.

## What 300 kB would take

It would take all of these together, by estimate: reading the feed's file and cursors without `serde` and TOML (70 kB with the tables for floats), only recent years of the zones (15), one type of B-tree (12), and an unpacker written by hand (9).
The first means a second reader of the file that holds the key, which every other client would not share, so I stopped.

Loading only the functions that a first price needs was not built. `subscribe`, `cursor` and `stats` cannot wait for a download, and they reach most of what would be left out. A failover also needs its code just when the network is bad.

# The verifier's download

**The problem.** On a line of 1.6 Mbit/s, 3.7 s of a page's 5.4 s to its first price went to the verifier, which was 702 kB gzipped in 0.5.0 and had grown to 777 kB.
The aims were 300 kB and 3 s, with verifying no slower. **Both are missed.** This replaces "Size against speed" in [browser](browser.md).

The second problem was the same file. As a `.wasm` beside the code, it was left behind by development servers, server bundles and test runners. Each has its own way to name an asset, and the only thing that they all carry along is a script.

## Where the bytes were

I expected time zones and curve tables. They were 57 and 8 kB of the 777. The rest is code, and no one part of it is large. These are what each part's functions add to the packed module of 424 kB, found by replacing them with traps:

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

The curve's tables are off in WebAssembly, which saves 8 kB now and 30 kB of a subscriber that signs. Features that came meanwhile took the module back up.

## Speed

My first timings, which were the best of 14 runs on a busy machine, said that `"z"` cost nothing. `js/bench/verifying.js` then showed a board and a large `SELECT *` 25 to 40% slower, while small results had gained from the curve at level 3.
SIMD, level 3 for five small crates, and a VWAP that divides in 128 bits where it can took that back. The last alone moved a board from 1.13 times its old cost to 0.92. Level `"s"` would have cost 43 kB. Not sharing generics, and the standard library's quick sorts, gained nothing that I could measure.
SIMD shuts out Safari before 16.4.

## What 300 kB would take

It would take all of these together, by estimate: reading the feed's file and cursors without `serde` and TOML (70 kB with the tables for floats), only recent years of the zones (15), one type of B-tree (12), and an unpacker written by hand (9).
The first means a second reader of the file that holds the key, which every other client would not share, so I stopped.

Loading only the functions that a first price needs was not built. `subscribe`, `cursor` and `stats` cannot wait for a download, and they reach most of what would be left out. A failover also needs its code just when the network is bad.

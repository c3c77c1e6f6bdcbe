# Half the bytes, and what rivals cost an upstream

**Problem.** A burst's epoch passes nine copies in a row on machines that send about 100 MB/s, and the operator's egress was near its limit. Among 59 rivals the 60th site went from
57, 76 ms (p50, p99) to 100, 196. Figures from *separate machines* are one run each of `d3c94c1` and `685b468`, on different machines: 3 nodes, 15 relays of the operator's with 2 cores, and
60 far sites. All others are from three cores of a shared, noisy machine, built without LTO.

## A body in columns

Three tenths of a body are summaries and digests, which hardly compress and which its trades imply. One body from a real exchange for each column, in kB, without the 21 to 34 of the head and cut:

| | 400,000 trades/s | 1.2 million | The same in 10,000 symbols |
|---|---|---|---|
| The body | 287 | 875 | 1,004 |
| `zstd -1`, as before; `-3`; `-6` | 197; 194; 190 | 576; 567; 552 | 690; 672; 653 |
| Like values side by side, a code for each column | 164 | 474 | 567 |
| That without summaries; or without digests | 131; 123 | 385; 354 | 455; 433 |
| **Without both** (`d987fb2`) | 90 | 264 | 320 |
| Packing, before and after (ms) | 1.3, 1.5 | 5.8, 4.2 | 7.2, 5.0 |
| Unpacking, before `29eff10` made it quicker | 0.3, 3.6 | 1.1, 10.7 | 1.2, 15.6 |

The two rows above the chosen one are sums of the columns' sizes. Decoding each varint and writing it again took four times as long as moving its bytes.

**It halves the bytes, and saves no time.** On separate machines an upstream sent 5.4 MB/s against 10.2. But a site had rebuilt an epoch 33 ms after its offer against 32, and 52 against 50 in the burst,
as medians. I had expected 10 ms less in the burst. Each hop unpacks before it passes on, which takes back what the line gives, so on a quick line columns are slower. A relay's feed thread also took about 0.05 of a core more, before `29eff10`.
They stay for the bytes, which are also what a narrow line, a stream and a rival get.

Signing the packed bytes would let a relay pass a body on before unpacking it. It was not built. The body and not the head is last in a burst, so it is the next thing to try.

A body over 8 MiB goes as it is, which bounds what unchecked columns can cost. So does a whole epoch whose columns would restore other bytes, since an honest relay passes an epoch on before it has rebuilt it.

## What a copy's overhead is made of

Worked out from the formats, as shares of a packed epoch, with 15 upstreams:

| | Before: 218 kB | Now: 111 kB |
|---|---|---|
| Headers of pieces, UDP and IP | 4.0% | 4.0% |
| Spare pieces | 4.9% | 7.2% |
| Every upstream's announcement, and its acknowledgements | 4.1% | 4.5% |
| Measured on separate machines, in copies | 1.137 | **1.154**, which is 0.6 of the earlier copy |

Announcements would have doubled their share. An upstream that is not followed now sends only the head, and only by datagram (`f232eab`): 200 bytes in place of 600.

**The limit of 1.15 is missed by 0.004, since the copy has shrunk.** Fewer spares would put repairs into the tail. Rarer receipts on idle links should save 0.005, and were left out because
`a_machine_that_dies_or_freezes_at_any_moment_delays_its_sites_briefly` then failed, with sites shared out 2 and 4. The likely cause, not traced, is that a site which loses a bare head passes over that upstream. If so, other seeds show it too.

The simulation's 1.16 was asking a second upstream, at about two copies a request. With 6 machines, three seeds, and each machine getting the shown share of epochs 60 to 160 ms late:

| Late | 227 kB | 111 kB |
|---|---|---|
| None | 1.102 | 1.135 |
| 0.5% | | 1.143 to 1.151 |
| 3% | 1.145 to 1.172 | 1.177 to 1.202 |

At the usual rate, sites on separate machines asked next to never, so that was left alone.

## Rivals take the processor

On separate machines the upstreams went from 60% of a core to 160%, and their host then withheld another 37%. The presumed line counted bytes alone. Locally, one upstream had 69 rivals and one honest site:

| | MB/s sent | The feed's thread, % of a core | The whole relay |
|---|---|---|---|
| No rivals | 1.3 | 4 to 9 | 16 to 24 |
| Columns, and a presumed line of 25 copies and not 48 MB/s (`c793f00`) | 25 to 27 | 45; 47; 46 | 87; 104; 98 |
| Ended transfers kept out of each turn's search, one search for all that are ready, and history held to two fifths of a core (`685b468`) | 26 to 27 | 32 to 36 | 73 to 81 |
| A short send counted as a whole call, and history held to 8% of the cores (`ef115b4`) | 17 | 25 to 29 | 59 to 62 |
| Followers that wait for the line passed over (`15e00a2`), two runs | 17 | 23; 22 | 59; 51 |

Each row ran alternately with the one before. A rival claims a slow path, so its pieces leave one by one, and each cost a search of every link's last 128 transfers, in a loop that never yielded to receiving.

**At `685b468` the row was still missed:** 66, 136 against 56, 77, with upstreams at 150% and history the largest part. The last two rows answer that, and had not run on separate machines when this was written.
They also slow a wiped site that has few upstreams, to about 10 MB/s from each of two cores. A rival's own home still packs its catch-up without a bound on the processor.

- A flat presumed line of 24 MB/s failed the test of sites that catch up from a crowd, and trains of at least four pieces that of a full line, by 1 ms. Both were dropped.
- `examples/rival.rs` went idle once it was 64 epochs behind, which a narrower line brings sooner. It now starts anew (`34822b2`).

## The restart of BBR, measured alternately

Five far sites and one node. p99 in ms from the offer until a site has the epoch, over 22 s of the second loss of UDP on the same connections:

| | Three runs | Latest epoch | In the first loss, 10 s |
|---|---|---|---|
| No restart | 919; 1,522; 211 | 1,605 | 555; 218; 272 |
| **When the pace is under the feed's rate** | 239; 223; 165 | 310 | 182; 141; 175 |
| Under three times that | 165; 225; 170 | 324 | 174; 203; 202 |

The restart stays as it was, and its rule now has tests (`serve/stream.rs`). The first two seconds without UDP still have epochs up to 950 ms late. Separate machines had a p99 of 215 and 203 from the epoch's end.

## Size

**The crate has about 6,100 lines and 160 of unit tests, so the aim of 4,300 is missed.** Without comments and blank lines it has 4,640. The kernel's TCP settings moved to `dial`, which shares them with the publisher.
The columns are 310 more in `forest`, and the rest of this entry added more than was removed.

| Wire | Receiver | Sender | Serving | Following | History, nonces, lists and shared state |
|---|---|---|---|---|---|
| 1,210 | 990 | 800 | 960 | 910 | 1,230 |

[Each mechanism that was tried without](feed-hedging.md#what-earns-its-place) either went or costs a test. postcard in place of the message macros would save about 130, but it accepts several
encodings of one message. Moving history or the state machines to a crate of their own would meet the number and remove nothing, and the 4,300 counted those jobs too.

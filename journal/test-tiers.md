# Two tiers of tests

**The problem.** Run one by one on a busy machine, the 1,414 Rust tests of 0.3.0 took 6,400 s, and 3,700 s of CPU time. The aim was five minutes on two cores.
Most of the exchange's tests wait for real elections and timeouts, and shortening those would change what they test.

| Option | Verdict |
|---|---|
| Optimisation level 3 in the test profile | Nine proof tests took 13.5, 12.3 and 13.3 s of user time, against 16.2, 14.2 and 14.2 s. That is too little for slower builds |
| A Cargo feature on whole modules | Not built. Modules share helpers, and the usual commands would neither compile nor lint the hidden ones |
| Separate targets with `test = false` | Not built. It has the same fault, and leaves whole areas without a quick test |
| **`#[ignore = "long"]` on each slow test** | Chosen. Everything still compiles, and a run says what it left out |

The tests were marked by their measured times. Each module kept its quickest, and the failovers of a leader and of a relay stayed too.

| Marked from | The quick tier on two cores, one run each |
|---|---|
| 2.5 to 10 s, depending on the target | 588 s |
| 1.5 to 5 s | 340 s |

I had expected about seven minutes from the first. I had left the exchange's newest tests unmeasured, and they are among its slowest.

A test that runs itself again in a network namespace must pass `--include-ignored`. Otherwise, once marked, it would run nothing and pass.

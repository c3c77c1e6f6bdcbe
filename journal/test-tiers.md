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

## After the features of 0.4.0

New tests took the quick tier to 475 s on two cores. Three targets had most of its processor time, so I profiled them in the hope of one cheap cure.

| Target | Where its time goes | Verdict |
|---|---|---|
| The proofs | About half is Ed25519, and each test signs a feed of its own | A cheaper signer would no longer test the production code |
| The commands | 16% is the kernel clearing fresh memory, and no other function has over 6% | Nothing to cure |
| The simulator's subscribers | No function has over 5% | Nothing to cure |

So 58 more tests went to the long tier, nearly all of over 5 s on a busy machine. Each module again kept its quickest.
The quick tier's processor time fell from 923 to 489 s, in one run each on a busy machine, although the second run had some new tests. It then took 196 s on four busy cores. Its time on two quiet cores was not measured again.

One of the 58 runs itself again in a namespace, and did not pass `--include-ignored`. It would have passed without running.

Three tests of salvage failed once, in a run of 14 threads at a load of 74, and passed in quieter runs. Two could not set their scene. The third found no salvaged file, [probably through a race in the test](bugs/salvage-test-expires-its-own-file.md).

## CI's lanes

`.ci/run` took 21 minutes, because the sweep took 1,070 s on six cores. The scenes took 217 s on six others, which then idled.

| Option | Outcome |
|---|---|
| The scenes and then the sweep, on all twelve | The scenes took 126 s, but the control of `starved_members_sign_late` signed 0.68 s late. Other programs had raised the load to over 100, so the cause is not known |
| **The scenes on six cores as before, and then the sweep on twelve** | Chosen, since it puts no more scenes on the disk at once. By arithmetic the two take about 750 s, as the long tier does. That has not been timed |

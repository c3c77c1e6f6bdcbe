# Checking a head's signature

**Problem.** A VWAP update took 53 to 76 µs to verify against a target of 60, and all but 4 to 9 of them were Ed25519.

Each option was timed in a small program, as the median of 200 checks in a row and of 60 with the caches emptied before each. A subscriber checks a
head every 100 ms at most, so the second is the one that counts. Ranges are of three runs, in µs:

| Option | AVX2: warm | Cold | AVX-512: warm | Cold |
|---|---|---|---|---|
| `verify_strict`, decoding the key each time | 41–46 | 50–57 | 27 | 35–37 |
| The same, keeping the decoded key | 37–39 | 45–49 | 22–23 | 30–32 |
| Precomputed Straus over the base point and the key | 30–34 | 42–45 | 17 | 26–28 |
| **A fixed-base table for the key** | 30–31 | 34–37 | 30 | 34–36 |

Cutting the scalars into 2, 4 or 8 pieces with a table each gained nothing, since the library doubles 256 times whatever their length.

The AVX-512 backend is the fastest, and needs no code of ours. But a compiler flag selects it, which a program that depends on this library would not
inherit, and many processors lack it. The table works everywhere. It takes 1 ms and 30 KB, so a key gets one after 25 good signatures.

Its price is that `signature.rs` states the conditions of `verify_strict` a second time, in five lines over the library's arithmetic. Tests compare the two on
keys and nonces of small and mixed order, and try every flipped bit and an unreduced scalar.

Taking turns inside the `proofs` example, the old check had a median of 50 to 54 µs and the new one 36 to 40. The gain shrinks when other work has emptied every
cache or shares the core: that example has also shown medians of 55 to 69 µs for the table (77 under a profiler), against means of 56 to 73 for the old check in the runs beside them.

**Reversed.** The table was removed when [the trusted code](trusted-crate.md) became a crate of its own: the gain was not worth a second statement of a signature's conditions. Its last commit is a221f76.

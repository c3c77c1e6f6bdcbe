# A relay on a slow line fetched checkpoints for ever

- **Found by** an independent model tester of relays.
- **Cause.** Each checkpoint was already over 640 epochs old when it came, so the next was sought at once.
- **Fix.** The distance counts from the nearest that the relay has been since its checkpoint.
- **Test.** `feed/tests/simulation/upstreams.rs`. **Cost.** None.

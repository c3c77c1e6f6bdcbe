# Revocations no longer reach relays after about 3,600 publishers

- **Found by** reading, and then shown in one process.
- **How it shows.** After 7,500 names, a revocation did not reach the relay, and a restore admitted that publisher again. With 7,400 shorter entries it did.
- **Cause.** Members hand relays every revocation and every name that was ever given out, in one frame of at most 535 kB, or about 7,200 entries. A publisher that was added and revoked takes two.
- **Still open** (`doubts::so_does_one_after_thousands_of_publishers`, expected to fail). `operator.toml` still has both, so `status --operator` warns, and `--resume` is refused.
- **Not chosen.** Handing them over in parts. The relay's answer would then outgrow its own limit at twice that number, and a restore could not hear that relay at all. A real fix pages both ways across hearings, in a call on which every restore rests.

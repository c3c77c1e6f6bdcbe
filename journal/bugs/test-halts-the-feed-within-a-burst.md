# Tests halted the feed within a burst

**Found by** a run of the exchange's tests on overloaded cores. `a_backup_keeps_the_earlier_log_only_if_no_file_has_its_epochs` gave up setting its scene, in which the feed halts while a relay with a short retention has every epoch.

**Cause.** Such a relay rightly stays behind once the feed halts, so the test then lets the feed move and halts it again. It did that as soon as the relay had the first new epoch. That is within the burst in which the members sign the epochs of the halt, so one miss made the next likely.

**Fix.** `halt_while_level` waits until the relay has reached the present. The tests of backups and of salvage share it, as does that of a survivor's open page, which had no second try. No assertion has changed.

**What is left.** With 34 clusters on eight cores, the members cannot keep up with the clock, and the scene still failed in 1 run of 8, as it did before, while others ran out of time elsewhere. So the gain is argued and not measured.

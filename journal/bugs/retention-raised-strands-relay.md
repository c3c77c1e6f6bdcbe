# A relay never rejoined when its last epoch was missing upstream

- **Found by** three independent model testers: after `retention_s` was raised, in a chain after an outage, and behind a restore's gap.
- **Cause.** Before a checkpoint, a relay wanted its own last head shown, or called expired. "Missing" was neither, for ever, and nothing was logged.
- **Fix.** "Missing" will do once no upstream has shown any head for that epoch for 3 s. It is asked again after the checkpoint has come, since an upstream that was only behind says the same. The relay logs it.
- **Test.** `feed/tests/network/waits.rs`.
- **Cost.** Such a jump cannot see a fork, as one past an expired epoch never could.

# A restore waited for an own relay that had never run

- **Found by** an independent model tester of the operator's tools, who issued credentials for a spare and then took a backup.
- **Cause.** `relays issue --own` shows the new credentials to the members, which cannot tell that from a call of the relay itself.
- **Fix.** The command no longer tells the members, which count an own relay once it has linked to one of them. So unused credentials hold up no cold start. The test is the scene `unused_credentials_block_a_start`, which failed before.
- **Left.** `recover` still waits for such a relay until it is given up. The lost disks had the only record of whether it ran, and if it did, it may hold the only copy of a trade.

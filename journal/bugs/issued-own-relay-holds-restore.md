# A restore waited for an own relay that had never run

- **Found by** an independent model tester of the operator's tools, who issued credentials for a spare and then took a backup.
- **Cause.** `relays issue --own` shows the new credentials to the members, which cannot tell that from a call of the relay itself.
- **Fix.** The command no longer tells the members, which count an own relay once it has linked to one of them. So unused credentials hold up no cold start. The test is the scene `unused_credentials_block_a_start`, which failed before.
- **Second fix.** `recover` still waited for such a relay, since the lost disks had the only record of whether it ran. Now no relay confirms a trade before the others were told of it. So `recover` spares a silent one if every other own relay and most listed ones have kept their folders. The members learn from those of any that has run.
- **Test.** `doubts::custody::a_restore_waits_for_a_witness_that_came_after_the_backup_and_not_for_unused_credentials`, which fails without that.
- **Left.** It still waits if those relays are silent, new, given up or of 0.4.0, or if none is listed. Nothing then records whether it ran.

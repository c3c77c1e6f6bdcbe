# Relays with new folders confirmed a rollback

**Found by** independent model testers of the known issues and of restores. Members were rolled back beside erased relays. They signed over a silent relay's trades, forgot the archive, or went back to a key that subscribers had left.

**Cause.** Any answer counted at a cold start. An erased relay knows nothing, and soon shows the rolled-back members their own head.

**Fix.** A relay marks an empty folder as new, until a nonce of its own is signed and it has that epoch. A cold start counts such a relay as silent. Treating only a relay with no head as silent would not do, since members feed relays before they have heard them.

**Tests.** `doubts::custody::a_relay_with_a_new_folder_confirms_no_cold_start_and_a_recovery_goes_on_from_there`, and the scenes `silent_relay_hides_rollback`, `rollback_to_before_the_archive` and `rollback_to_before_a_rotation`, which failed before. The last two now accept a wait for the erased relay, since the member cannot know what else to name.

**Cost.** If every relay loses its folder while the members restart, the operator must vouch or recover. A new relay is ready an epoch or two later.

**Later.** A new folder still counted if every relay answered, which was [another bug](erased-witness-hides-a-rollback.md). So was [a majority that is merely behind](minority-of-relays-confirms.md).

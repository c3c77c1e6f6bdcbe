# A member in doubt elected a shorter log in the old generation

**Found by** a model that read the code, and then reproduced. One member lagged. A second was restored, saw that the other two were sound, and started no generation. The only holder of the newest entries then lost its disk too.

**How it showed.** The restored member surveyed again, lowered its floor, and elected the lagging one. The lost entries' places were used again in their own generation, which Raft cannot mend if a copy of the lost log returns.

**Cause.** [The earlier fix](lowered-floor-skips-a-generation.md) bound only a floor that came from a clean stop. A sound majority or a committed boot id also spares a generation, and either can be lost a moment later.

**Fix.** A member in doubt either starts a generation or never lowers its floor.

**Test.** `floors::a_member_in_doubt_elects_no_shorter_log_when_a_second_disk_is_lost`, which failed before. The model `leaps` never lowered such a floor, so the code now matches it.

**Cost.** If the floor was an uncommitted entry that its holder has lost, the other members must elect a leader without this one.

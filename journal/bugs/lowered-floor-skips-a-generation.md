# A majority lost its logs, and no generation started

**Found by** an independent model that read the fixes for a [returning member](returning-member-drops-its-log.md) and a [moved disk](moved-disk-halts-beside-a-dead-member.md), which caused it. One member lagged, the leader lost its disk, and the third got a new disk after a clean stop.

**Cause.** The third started no generation, because its floor covered all its promises. But a later survey lowered that floor, since nobody had the entries any more. It then helped to elect the lagging member, and took that one's later term for its own log, which ended its doubt. The models never lowered a floor.

**Fix.** A floor that alone has spared a generation is never lowered. The others must then make a majority without that node, and the restored one starts a generation. A floor that any later survey replaces no longer ends a doubt.

**Test.** `outsiders::a_clean_stop_counts_for_nothing_once_no_member_has_its_log` in the exchange's suite. The model `leaps` fails if a position is lowered.

**Cost.** If the others cannot make a majority without that node, it must be restarted, and says so.

# A stale relay ended the hearing of a restored exchange

**Found by** an independent model tester of the operator's tools. The only relay on the backup's list was behind, and answered at once. The relay that had the trades was on a newer list, and was never asked.

**Cause.** The hearing ended when all on the known list had answered.

**Fix.** A member in doubt waits 3 s from opening its feed port whoever answers, and then for every relay on the newest list that it has by then. See restore-while-relays-silent.md.

**Test.** `doubts::a_relay_that_only_a_newer_list_names_is_heard_although_all_on_the_old_one_have_answered`.

**Still open.** If every relay that knows the newer list, from its folder or its `feed.toml`, is silent for those 3 s, the nodes cannot know that it exists. The feed halts when that list arrives (`known-issues/relay_added_after_backup_is_silent.py`).

**Cost.** 3 s at each restore.

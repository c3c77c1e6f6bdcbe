# A stale relay ended the hearing of a restored exchange

**Found by** an independent model tester of the operator's tools. The only relay on the backup's list was behind, and answered at once. The relay that had the trades was on a newer list, and was never asked.

**Cause.** The hearing ended when all on the known list had answered.

**Fix.** A member in doubt waits 3 s from opening its feed port whoever answers, and then for every relay on the newest list that it has by then. See restore-while-relays-silent.md.

**Test.** `doubts::a_relay_that_only_a_newer_list_names_is_heard_although_all_on_the_old_one_have_answered`.

**Still open.** If every relay that knows the newer list, from its folder or its `feed.toml`, is silent for those 3 s, the nodes cannot know that it exists. The feed halts when that list arrives (`known-issues/relay_added_after_backup_is_silent.py`).

No rule at the nodes can close that. Their backup, their `node.toml` and every answer that they get are the same as in a run where no relay was added, and that run must go on. The list would have to come from the operator:
- Having `restore` demand the newest `feed.toml` moves the gap to a stale copy of that file, and breaks every script that follows the manual.
- Having `relays add` write into the backups fails for those that were copied away, which are the ones that survive.
- Having `relays add` wait until all other relays have the list fails for one that is down or later wiped, as here.

**Cost.** 3 s at each restore.

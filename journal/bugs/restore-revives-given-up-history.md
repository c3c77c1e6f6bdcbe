# A second restore revived a history that was given up

**Found by** an independent model tester of backups and restores. A relay that had been given up returned, and answered first at the next restore. `recover` then advised giving up the relays with the true history.

**Cause.** The leader took history back from the first relay that showed more, before `recover` had run.

**Fix.** Nothing is taken back until the plan has come and every relay has answered or is given up. Only the latest timeline is then considered. Members that are not in doubt commit a `Halt` on seeing a later head, so that a restart does not sign over it.

**Test.** `doubts::histories::a_history_that_was_given_up_is_not_taken_back_for_answering_first`.

**Cost.** Files are fetched only once `recover` runs and no relay is silent.

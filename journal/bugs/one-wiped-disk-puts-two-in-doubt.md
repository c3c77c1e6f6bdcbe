# One wiped disk put two members in doubt

- **Found by** an independent model tester of recovery.
- **How it showed.** A wiped member got its floor from two whole ones that had no leader yet. One of those crashed at once, and on its return set its intact log aside. A dead relay then halted the feed.
- **Cause.** Any node in doubt that found no leader started a new generation, although no committed entry was lost.
- **Fix.** A member's answer to a survey says whether it is in doubt. Beside a majority that is not, and has its logs, a node starts no generation. Being whole would not do, since restored logs are whole too.
- **Test.** `doubts::one_lost_disk_starts_no_generation_beside_a_sound_majority_that_has_no_leader`, and the model in `tests/model/leaps.rs`.
- **Cost.** None. Members of 0.2.0 do not say, so beside them it still leaps.

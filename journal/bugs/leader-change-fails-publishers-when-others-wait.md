# A change of leader failed runs while others waited

An independent model tester of the exchange found it. With 80 runs, some of the 64 that were running failed.

**Cause.** That of [many-streams-leader-change](many-streams-leader-change.md).

**Fix.** The same.

**Test.** `streams::a_running_stream_gets_back_in_while_new_ones_wait_and_are_told_why`.

**Cost.** The same.

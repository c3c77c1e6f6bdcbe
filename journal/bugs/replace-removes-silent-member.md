# A member that was silent for 10 s was removed before its files were copied

- **Found by** a model that read the journal's own admissions.
- **How it showed.** If it alone held some history, that could never be fetched, since a replaced member cannot return.
- **Cause.** Silence was taken to mean that its disk was lost.
- **Fix.** `replace` goes on without the old member only if the new one then lacks nothing. Otherwise it fails and names the files. `--lost` is the operator's word that the disk is gone.
- **Test.** `a_dead_member_that_may_hold_the_only_copy_of_a_file_is_replaced_only_if_it_is_declared_lost` in exchange/tests/exchange/gaps.rs. It replaces a test that required the bug, and keeps that one's check for `--lost`.
- **A wrong first idea.** To swap at once if the other members report no missing file. They notice damage only when a file is read, so only the finished copy shows it.
- **A wrong first fix.** It took a silent member to keep as much as the others. An independent model tester replaced the one member that kept everything, and then one of the last release, which cannot list its files.
  A silent member is now taken to hold all that no other does, and one that serves and cannot answer is an error (`a_dead_member_is_not_taken_to_keep_as_little_as_the_others`). So under a retention, a dead member always needs `--lost`.
- **Cost.** Without `--lost`, a dead member keeps its vote until the copy is done, so the exchange has no member to spare for that long.

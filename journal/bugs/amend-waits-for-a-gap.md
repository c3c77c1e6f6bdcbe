# `amend` waited two minutes for a file that nobody had

It was among the known issues. If a trade, or any later amendment, lay in a gap, `amend` waited for its whole patience.

**Cause.** The leader took every missing file for one that was being fetched.

**Fix.** Once no missing file has come for 10 s, the leader asks the other members. If all say that they lack the file, it refuses the request. A silent member may have it, so the leader then goes on waiting.

**Test.** `amendments::an_amendment_that_needs_a_file_which_no_member_has_is_refused`.

**Cost.** If only a slow relay has the file, the command fails and must be run again.

**What is left.** An independent model tester showed that the 10 s begin again whenever a file of the gap expires, so the command then waits out its patience in place of the refusal. Nothing is applied either way. The refusal also said that `salvage` fills a gap, which it does not, and that is removed.

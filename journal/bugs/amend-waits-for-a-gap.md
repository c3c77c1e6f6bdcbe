# `amend` waited two minutes for a file that nobody had

It was among the known issues. If a trade, or any later amendment, lay in a gap, `amend` waited for its whole patience.

**Cause.** The leader took every missing file for one that was being fetched.

**Fix.** Once no missing file has come for 10 s, the leader asks the other members. If all say that they lack the file, it refuses the request and names `salvage`. A silent member may have it, so the leader then goes on waiting.

**Test.** `amendments::an_amendment_that_needs_a_file_which_no_member_has_is_refused`.

**Cost.** If only a slow relay has the file, the command fails and must be run again.

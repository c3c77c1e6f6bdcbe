# Refused pipes made the real stream impossible to resume

An independent model tester of publishing found it. After 1,024 refused restarts of a pipe, the only stream with rows was no longer among the last 1,024.

**Cause.** Each run opened a stream before it was refused.

**Fix.** A stream is opened after the checks.

**Not chosen.** Forgetting empty streams first would change how stored logs replay.

**Test.** `publish::rivals::a_refused_pipe_leaves_no_stream`.

**Cost.** See [the advice for a stopped pipe](unstarted-pipe-advice-doubles.md).

# Refused pipes made the real stream impossible to resume

An independent model tester of publishing found it. After 1,024 refused restarts of a pipe, the only stream with rows was no longer among the last 1,024.

**Cause.** Each run opened a stream before it was refused.

**Fix.** A stream is opened after the checks.

**Not chosen.** Forgetting empty streams first would change how stored logs replay.

**Test.** `publish::rivals::a_refused_pipe_leaves_no_stream`.

**Cost.** See [the advice for a stopped pipe](unstarted-pipe-advice-doubles.md).

**The old command.** An independent model tester showed that the command of 0.4.0 still does this to upgraded members, since it opens its stream before its own check. The leader cannot tell that opening from an honest one, so the remedy is to upgrade the command.

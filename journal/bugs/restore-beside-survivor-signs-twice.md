# A restore beside a running member signed epochs twice

**Found by** an independent model tester of the operator's tools: two members were restored while the third, which had missed the last trades, still ran. One interval verified as 1,000 trades and as 0.
A replaced member that was left running did the same (replaced-member-spoils-restore), and so did `--vouch` beside a survivor, which was found by reading.

**Cause.** A process that had once been current never heard the relays again, and restored disks passed for sound ones.

**Fix.** Members that are restored, vouched for or empty are in doubt (restore-while-relays-silent.md). A leader that lacks a majority without doubt stops being current, and takes history back.

**A second fault** appeared under the fix, in two runs of three: both restored members panicked in openraft. The paused survivor had read heartbeats with a commit index beyond its own log, and passed that on as leader.
Raft rules this out unless a majority loses entries. A follower now takes from a leader only a commit of that leader's own term.

**Tests.** `doubts::a_survivor_that_is_behind_signs_nothing_with_two_restored_members` and the three `nor_…` tests after it. The model's rules `TrustTheLeader`, `EmptyDisksAreSound` and `VouchedAreSound` each fail.

**Cost.** A follower applies an earlier leader's last entries only once the new leader has committed one of its own.

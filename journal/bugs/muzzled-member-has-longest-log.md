# A test of another build could wait for a leader that it had forbidden

- **Found by** a model that ran the suite on a busy machine, once.
- **How it showed.** `agreement::a_head_that_was_only_just_signed_outlives_a_wiped_disk_and_another_build` timed out, with two nodes catching up.
- **Cause.** The test keeps the third member from campaigning. If the killed leader loses an unsynced entry that this member has, nobody else may lead. The exchange was right to wait.
- **Fix.** That member may campaign after 15 s, long after the other two lead whenever they can. The checks are the same.

# Forked workers kept a killed subscriber's cursor locked

- **Found by** an independent tester of the clients, a model.
- **How it showed.** Every restart was refused while the orphans lived.
- **Cause.** A fork shares the locked descriptors.
- **Fix.** Python's hooks hold every session still across a fork, and the child closes their files.
- **Test.** `test_a_forked_child_keeps_no_file_locked_for_a_parent_that_died` in `python/tests/test_mishaps.py`.
- **What did not work.** Record locks are not inherited, but any close of the file releases them, such as by a program that reads its own cursor.
- **Cost.** A fork waits for a poll in another thread to end.

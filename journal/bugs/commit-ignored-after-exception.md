# `commit()` did nothing after an exception had left the loop

- **Found by** an independent tester of the clients, a model.
- **How it showed.** The committed result came again on every run.
- **Cause.** It shared a condition with `__exit__`.
- **Fix.** Only `__exit__` asks whether a loop was unwound.
- **Test.** `test_commit_counts_after_an_exception_has_left_the_loop` in `python/tests/test_mishaps.py`.
- **Cost.** None.

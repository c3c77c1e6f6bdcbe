# Open: a kill between a result and its cursor repeats that result

- **Found by** an independent tester of the whole system, a model.
- **How it showed.** A program printed a result and was killed. The next run gave it again.
- **Cause.** A kill just before the effect and one just after it leave the same cursor, so the next run must repeat in one case or skip in the other.
- **Fix.** None is possible with a separate file, and repeating is the safe side. Storing `place()` with the effect is exact.
- **Test.** The last in `python/tests/test_mishaps.py`, which is expected to fail.
- **Cost.** None.

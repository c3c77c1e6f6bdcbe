# Open: a kill between a result and its cursor repeats that result

- **Found by** an independent tester of the whole system, a model.
- **How it showed.** A program printed a result and was killed. The next run gave it again.
- **Cause.** A kill just before the effect and one just after it leave the same cursor, so the next run must repeat in one case or skip in the other.
- **Fix.** None is possible with a separate file, and repeating is the safe side. The cursor is all that the next run sees, and the effect is in another system, so no order of writes or syncs gives it more
  to go on. The same holds beside a pipe. Storing `place()` with the effect is exact, as is `--after`.
- **Weighed.** A sync for each result would bring a power cut's repeats down from a second's to one. A program must bear repeats either way, and it would
  hold a subscriber to a few hundred results a second.
- **Test.** The last in `python/tests/test_mishaps.py`, which is expected to fail.
- **Cost.** None.

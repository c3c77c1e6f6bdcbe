# The audit passed an `ON CHANGE` query that fell silent for good

- **Found by** an independent model reader of the tests.
- **How it showed.** By reading. Two planted records then passed.
- **Cause.** Only the silences between two results were checked.
- **Fix.** The silence after the last result claims no change too, and a query may not stay stale.
- **Test.** The last two tests in audit/tests/test_changes.py.
- **Cost.** A reader behind a pipe is still not checked for this, since its own delay would count against it.

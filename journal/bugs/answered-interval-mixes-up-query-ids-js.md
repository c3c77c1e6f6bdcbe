# A failed `subscribe` shifted every later id in JavaScript

- **Found by** an independent tester of the clients, a model.
- **How it showed.** After a resume, subscribing to an interval that had had its result threw. COPPER's id then gave GOLD's price, marked fresh.
- **Cause.** The cursor took a number before the subscriber refused the query, and kept it.
- **Fix.** All clients subscribe through `Replays::subscribe`, which fails only where `Cursor::add` has already failed. An answered interval takes a number and
  has no event.
- **Test.** "ids stay right past a query that is refused" in `js/test/resume.test.js`.
- **Cost.** That call no longer throws.

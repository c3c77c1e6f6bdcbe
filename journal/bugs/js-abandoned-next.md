# Open: a `next()` that loses a race takes its event with it

- **Found by** an independent tester of the whole system, a model.
- **How it showed.** A program raced `next()` against a timer, and never looked at the loser.
- **Cause.** `Promise.race` subscribes to a promise just as `await` does, and never tells it that it has lost. Giving the event again would repeat it for every
  program that did use it.
- **Fix.** None is possible once the promise has its event. Until then a later `next()` takes the wait over. The manual and the declaration say to pass
  `signal`, or to race the same promise again.
- **Test.** The last in `js/test/resume.test.js`, which is expected to fail.
- **Cost.** None.

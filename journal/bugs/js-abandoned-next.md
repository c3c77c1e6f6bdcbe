# A `next()` that lost a race took its event with it

- **Found by** an independent tester of the whole system, a model.
- **How it showed.** A program raced `next()` against a timer, and never looked at the loser.
- **Cause.** `Promise.race` never tells a promise that it has lost. An earlier attempt took that to rule out any fix.
- **Fix.** A race calls `then`, which `await` does not. An event that goes out through `then` counts as taken only once its step is read, or passed to a promise that is still open. Otherwise the next call gets it, and `cursor()` stays before it.
- **Test.** "an event that comes to the loser of a race" in js/test/resume.test.js.
- **Through `catch` or `finally`.** Another independent model tester raced `next().catch(f)`, and lost most results: the promise that `catch` makes is open, so it took the step. Both now make promises that are followed like the first. The next test in that file shows it.
- **Rejected.** Counting every event only once it is read would repeat those that a program skips with a bare `await`.
- **Left.** A program's own function that awaits `next()` has taken the event, whether or not that function then loses. The last test in that file is expected to fail.
- **Cost.** Reading such a step after a later call has taken its event throws. An independent model tester of subscribers met that with no race: `await`, compiled for ES2016, calls `then` as a race does. Counting only the engine's own callbacks as a race would cure it, and was not built: a timeout that wraps `resolve` in a function of its own would then lose events silently, where this is loud and loses nothing. It is an expected failure in the same file.
- **Since then** [a compiled `await` is recognised](compiled-await-looks-like-a-race.md).

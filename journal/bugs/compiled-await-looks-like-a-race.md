# An `await` that was compiled for ES2016 looked like a race

- **Found by** an independent model tester of subscribers.
- **How it showed.** Reading a step after the next call threw, and a step that was never read came again.
- **Cause.** Compiled code calls `then` with two callbacks, as [a race does](js-abandoned-next.md).
- **Fix.** A callback whose source throws into a generator is a compiled `await`, and takes the event as the native one does. If some compiler's is not recognised, the error is loud and loses nothing, as before.
- **Test.** "code that is compiled for ES2016 takes an event just as `await` does", on the output of TypeScript's compiler. Other compilers were not run.
- **Not taken.** Counting only native callbacks as a race, which would silently lose the events of a hand-written time limit.
- **Left.** A program's own callback that keeps the step unread does all that a passed time limit's callback does, which is nothing. `Promise.all` is the same beside a lost `Promise.race`: a nameless native function that does not look at the step. That is an expected failure.
- **Cost.** One match of a short text for each such `then`.

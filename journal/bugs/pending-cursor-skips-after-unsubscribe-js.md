# `cursor(pending)` skipped that result once its query was unsubscribed

- **Found by** an independent tester of the clients, a model, by reading.
- **How it showed.** The stored place was after the result that had not been dealt with.
- **Cause.** The entry was looked for among the live queries only. `cursor: null`, which a database gives before a first run, also threw.
- **Fix.** The cursor says which id each entry has or had, and null counts as none.
- **Test.** "a pending result is not skipped once its query is unsubscribed" in `js/test/resume.test.js`.
- **Cost.** None.

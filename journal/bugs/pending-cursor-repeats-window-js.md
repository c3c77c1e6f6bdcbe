# `cursor({ query, epoch })` resumed with the whole window in `added`

- **Found by** an independent tester of the clients, a model.
- **How it showed.** 115 of 265 trades were stored twice.
- **Cause.** It stored no size, which means that there has been no result.
- **Fix.** The client remembers each query's very first result, and the size before its last.
- **Test.** "a pending result that is named by its query and epoch" in `js/test/resume.test.js`.
- **Cost.** For an older result named in that way, `expired` is 0, as with `--after`.

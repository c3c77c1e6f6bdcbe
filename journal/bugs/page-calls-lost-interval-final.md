# The page called a lost interval's result final

- **Found by** a model that added this case to the browser's test of a rewrite.
- **How it showed.** After a recovery had given two of three trades up, the page went on showing a count of 3 as "Final".
- **Cause.** A client checks an answered interval when it meets a newer history, and the page had no other query to meet one with.
- **Fix.** The page follows one small query beside an interval.
- **Test.** js/test/rewritten.test.js, which now also has the broker's screen.
- **Cost.** One small result a second.

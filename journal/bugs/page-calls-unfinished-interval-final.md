# The page called an unfinished interval final

- **Found by** a model tester of the page in Chromium.
- **How it showed.** It showed a green "Final" with 24 parts to come.
- **Cause.** Any result of a fixed interval counted as its last.
- **Fix.** Only the part that ends the interval does. Until then the page counts the parts.
- **Test.** `an interval shows every part, and is final only with its last` in js/test/page.test.js.
- **Cost.** None.

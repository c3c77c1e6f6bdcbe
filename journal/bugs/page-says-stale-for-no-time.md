# The page said "Stale: 0 s old" of a table that was 6 s old

- **Found by** an independent model tester of the connectors, once, after a freeze.
- **Cause.** The age was that of the newest verified result, while the page had yet to take the ones before it.
- **Fix.** The machine's clock can raise that age.
- **Test.** "a page that is behind its verifier gives the age of what it shows" in js/test/page.test.js.
- **Cost.** With a fast clock, a stale table's age is too high.

# The page showed an interval's last part as the answer for all of it

- **Found by** a model tester of the page in Chromium.
- **How it showed.** Five parts with a volume of 155,082 appeared as one row of 24,597, marked final.
- **Cause.** The page kept only a query's last result.
- **Fix.** It lists every part with its end, and asks again if history is rewritten.
- **Test.** `an interval shows every part, and is final only with its last` in js/test/page.test.js.
- **Cost.** None.

# The page misread `AS OF`, and a renamed symbol in `ORDER BY`

- **Found by** an independent model tester of clients.
- **How it showed.** A finished interval was shown as stale, and a valid query was refused.
- **Cause.** It took the text's last time for the interval's end, and dropped the symbol's name in only one place.
- **Fix.** It reads the time after `TO`, and renames in `ORDER BY` too.
- **Test.** Two added cases in js/test/page.test.js, which both fail with the page from before.
- **Cost.** None.

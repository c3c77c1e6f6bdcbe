# A JavaScript error showed a URL's token

- **Found by** an independent model tester of network edges.
- **How it showed.** `relays` given as one string was quoted whole in a `TypeError`.
- **Cause.** The parser's error was thrown as it was.
- **Fix.** Every error of the module has its URLs hidden.
- **Test.** "an error about an option shows no token" in js/test/resume.test.js.
- **Cost.** None.

# The demo's market stopped when its page had killed most relays

- **Found by** the page's test, in CI.
- **How it showed.** With three of four relays killed, no trade came, and the demo ended after two minutes.
- **Cause.** An acknowledgement now needs a witness or half of the listed relays, and the demo had no witness.
- **Fix.** The demo runs an unlisted witness, which its page cannot kill.
- **Test.** js/test/page.test.js, whose later tests run with one relay.
- **Cost.** An eighth process.

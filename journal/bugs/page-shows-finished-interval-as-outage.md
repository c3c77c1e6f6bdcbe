# The page showed an answered `DURING` query as an outage, and ignored `never_traded`

- **Found by** an independent model tester of the demo's page.
- **How it showed.** It said "Stale" and "looking for one" under the right result, and nothing about a misspelt symbol.
- **Cause.** The page knew neither case.
- **Fix.** Such a result is "Final", and symbols that never traded are logged.
- **Test.** "an answered interval is final, and a symbol that never traded is named" in js/test/page.test.js.
- **Cost.** None.

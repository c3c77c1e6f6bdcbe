# Small faults of the page

- **Found by** a model tester of the page in Chromium.
- **How it showed.** A double click removed two symbols, a misspelt symbol got only dashes, `symbol AS name` gave the symbol twice, a card lost its stale label with its prices, and a tab never noticed a new demo on its port.
- **Cause.** Each was a case that the page did not handle.
- **Fix.** It ignores a second click, names the symbol beside the field, shows the symbol under its own name, labels an empty stale card, and asks for a reload when the feed has changed.
- **Test.** js/test/page.test.js has all but the empty card.
- **Not taken.** Putting a wrong query into the browser's history. A reload is meant to give the last good query, and a test holds it to that.
- **Cost.** None.

# The page called an old table fresh

- **Found by** an independent model tester of the demo's page.
- **How it showed.** Sorted, a table of five minutes of trades stood still for 36 s and more under "Fresh".
- **Cause.** A costly table or chart is redrawn only as time allows, but the newest result was judged.
- **Fix.** Each remembers the result that it was made from, and is marked by that one's age. The tile judges the older of the two.
- **Test.** "a table that takes long to sort is judged by its own age" in js/test/page.test.js.
- **Left.** While one sort blocks the tab, nothing on the page can change.
- **Cost.** None.

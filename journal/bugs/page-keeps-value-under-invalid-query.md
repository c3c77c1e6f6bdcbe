# After an invalid query, the page kept the last one's values under the new text

- **Found by** an independent model tester of the demo's page.
- **How it showed.** They went on as fresh.
- **Cause.** An invalid query left the last one running.
- **Fix.** Any new text ends the last query and clears its values.
- **Test.** "a bad query gets its error, and every example runs" in js/test/page.test.js.
- **Cost.** A typing mistake loses the chart's history.

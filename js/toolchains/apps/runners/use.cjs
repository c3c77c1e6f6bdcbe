// The body of a test, for each runner. It takes the package as that runner has loaded it.

module.exports = async ({ Client, query, TradeWindow, verify }, feed, expect) => {
  const { receipt } = await query(feed, "SELECT count FROM trades WINDOW 1s", { record: true });
  expect(await verify(feed, receipt)).toHaveLength(1);

  const [ended, window] = [new AbortController(), new TradeWindow()];
  const options = { from: new Date(), signal: ended.signal };
  const client = await Client.open(feed, ["SELECT * FROM trades WINDOW 1s"], options);
  for await (const event of client) {
    if (event.event === "result") window.apply(event);
    if (window.size) ended.abort();
  }
  expect(client.cursor().queries[0].size).toBe(window.size);
};

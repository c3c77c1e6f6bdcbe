import assert from "node:assert/strict";
import { test } from "node:test";

import { Keeper } from "../dist/store.js";

/** @import { Client, QueryEvent } from "../dist/index.js" */

/** A store of bars of 100 epochs, whose client is told what happens. Results are current from epoch `liveFrom` on. */
function chart(liveFrom = 0) {
  /** @type {((event: QueryEvent) => void)[]} */
  const handlers = [];
  const client = /** @type {Client} */ (
    /** @type {unknown} */ ({
      /** @type {(text: string, options: { onEvent: (event: QueryEvent) => void }) => object} */
      subscribe: (_, { onEvent }) => ({ id: handlers.push(onEvent), bars: 9, lastEpoch: null }),
      unsubscribe() {},
      /** @type {(result: { epoch: number }) => boolean} */
      isCurrent: ({ epoch }) => epoch >= liveFrom,
    })
  );
  const keeper = new Keeper(
    "",
    () => keeper.start(client),
    () => {},
  );
  keeper.start(client);
  /** @type {(event: object) => number} Returns how often the store has subscribed. */
  const give = (event) => (handlers.at(-1)?.(/** @type {QueryEvent} */ (event)), handlers.length);
  /** @type {(epoch: number, more?: object) => number} */
  const result = (epoch, more) =>
    give({ event: "result", epoch, start_ns: `${epoch - (epoch % 100)}`, rows: [], ...more });
  return { give, result };
}

const BUST = { restated: [{ symbol: "A", from_ns: "10", to_ns: "11" }] };

test("a store's bars are proven again after a bust that a late first result has told of", () => {
  const { result } = chart(130);
  assert.deepEqual([result(99), result(109, BUST), result(119), result(139)], [1, 1, 1, 2]);
});

test("a store's bars with ON CHANGE are proven again although nothing changes after the bust", () => {
  const { give, result } = chart();
  assert.deepEqual([result(99), result(109, BUST), give({ event: "unchanged", epoch: 119 })], [1, 1, 2]);
});

test("a store does not ask again for a bust that its bars were proven again for", () => {
  const { result } = chart();
  assert.deepEqual([result(99), result(199, BUST), result(209)], [1, 1, 2]);
  assert.deepEqual([result(99), result(199, BUST), result(209), result(219)], [2, 2, 2, 2]);
});

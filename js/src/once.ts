/** One result, for a settlement price or a look at the market. */

import { Client } from "./client.js";
import { EndedError, IncompleteError } from "./errors.js";
import type { Nanoseconds, Notice, Result, RowsResult } from "./events.js";
import { Module } from "./module.js";
import { checkOptions, fromText, type Options } from "./options.js";

/** A `Date`, RFC 3339 text, or nanoseconds as a `bigint` or as text. */
export type Time = Date | string | bigint;

export interface QueryOptions extends Pick<
  Options,
  "relays" | "prefer" | "unconfirmed" | "token" | "tokenKey" | "signal" | "wasm"
> {
  /** The interval's first instant. The query then has no `WINDOW`. */
  start?: Time;
  /** The first instant after the interval. */
  end?: Time;
  /** Asks for a `receipt`. */
  record?: boolean;
  /** Takes an interval through which the feed's publishers did not keep up, so that it may lack trades. */
  acceptIncomplete?: boolean;
  /** Hears what holds the result up, and of symbols that have never traded. */
  onNotice?: (notice: Notice) => void;
}

/** A result with the text of its query and, if it was asked for, a receipt that `verify` checks. */
export type Reply = Result & { text: string; receipt?: Uint8Array<ArrayBuffer> };

/** What `queryParts` gives. */
export interface Parts extends Pick<Reply, "text" | "receipt"> {
  results: Result[];
}

/**
 * One verified result: over the trades from `start` until `end`, or else the newest. It waits until `signal` aborts,
 * and throws an `EndedError` if no relay will serve the query, or an `IncompleteError`.
 */
export async function query(feed: string, query: string, options: QueryOptions = {}): Promise<Reply> {
  const { results, ...rest } = await ask(feed, query, options, false);
  return { ...results[0]!, ...rest };
}

/** The same for a text that ends with `EVERY` and a step: a result for each part of the interval, and one receipt. */
export function queryParts(feed: string, query: string, options: QueryOptions = {}): Promise<Parts> {
  return ask(feed, query, options, true);
}

async function ask(feed: string, query: string, options: QueryOptions, takesParts: boolean): Promise<Parts> {
  checkOptions(options, [
    "start",
    "end",
    "record",
    "acceptIncomplete",
    "onNotice",
    "relays",
    "prefer",
    "unconfirmed",
    "token",
    "tokenKey",
    "signal",
    "wasm",
  ]);
  const { start, end, acceptIncomplete, onNotice, ...rest } = options;
  const module = await Module.load(options.wasm);
  module.write(JSON.stringify([query, fromText(start), fromText(end), takesParts]));
  const [text, endNs, partNs] = JSON.parse(module.text(module.calls.over())) as [
    string,
    Nanoseconds,
    Nanoseconds,
  ];
  const results: Result[] = [];
  const client = await Client.open(feed, [text], { ...rest, from: BigInt(endNs) ? undefined : "newest" });
  for await (const event of client) {
    if (event.event === "ended") throw new EndedError(event.reason);
    if (event.event === "rewritten")
      throw new EndedError("the exchange has given up the history of earlier parts; ask again");
    if (event.event === "result" && BigInt(endNs))
      event.start_ns = String(BigInt(event.end_ns) - BigInt(partNs));
    if (event.event !== "result") {
      if (event.event !== "caught_up") onNotice?.(event);
    } else if (BigInt(event.end_ns) < BigInt(endNs)) {
      results.push(event);
    } else {
      if (BigInt(endNs) && !acceptIncomplete && [...results, event].some((result) => result.incomplete))
        throw new IncompleteError(
          "a publisher was silent or lagging during the interval, so the result may be incomplete. " +
            "To take it all the same, pass acceptIncomplete: true",
        );
      for (const earlier of results) earlier.fresh &&= client.isFresh(earlier);
      return {
        results: [...results, event],
        text,
        ...(options.record && { receipt: client.takeRecording() }),
      };
    }
  }
  throw options.signal?.reason;
}

/** The symbols that have traded in the last 24 hours, sorted. */
export async function symbols(
  feed: string,
  options: Omit<QueryOptions, "start" | "end" | "record" | "acceptIncomplete"> = {},
): Promise<string[]> {
  const module = await Module.load(options.wasm);
  const { rows } = (await query(feed, module.text(module.calls.symbols()), options)) as RowsResult;
  return rows.map((row) => row.symbol!);
}

/**
 * What a client yields. Each event is the object that `tickproof watch --json` prints for it, except that a result
 * adds `bytes`, has `kept` in place of `repeated`, and that `started` and `unreachable` are events too.
 */

/** An exact decimal such as `"9101.25"`. Converting it to a `number` may round it. */
export type Decimal = string;

/** Nanoseconds since 1970, which `BigInt()` reads exactly. */
export type Nanoseconds = string;

/** A trade that the exchange signed. `symbol` and `ref` are a publisher's text. */
export interface Trade {
  seq: number;
  time_ns: Nanoseconds;
  symbol: string;
  price: Decimal;
  qty: Decimal;
  side: "buy" | "sell" | null;
  /** What its publisher said that it is, such as `"odd"`. A regular trade has none. */
  kind?: string;
  ref?: string;
}

/** A row of an aggregate. It has the columns that the query selects. */
export interface Row {
  symbol?: string;
  kind?: string;
  count?: number;
  volume?: Decimal;
  turnover?: Decimal;
  vwap?: Decimal | null;
  open?: Decimal | null;
  high?: Decimal | null;
  low?: Decimal | null;
  close?: Decimal | null;
  last?: Decimal | null;
  prev_close?: Decimal | null;
  /** A column that `AS` names. An expression gives a `Decimal` or null. */
  [name: string]: string | number | null | undefined;
}

export type Column = keyof Row & string;

/** A bust or correction of a trade that matches the query, before it or after. */
export interface Amended {
  /** The trade before, unless that did not match. */
  was: Trade | null;
  /** The trade after, unless it is busted or no longer matches. */
  now: Trade | null;
  /** Whether the window reflects it: the query reads `amended_trades`, and the trade's time lies in the window. */
  in_window: boolean;
}

/** An interval in which trades of a symbol have been amended. */
export interface Restated {
  symbol: string;
  from_ns: Nanoseconds;
  to_ns: Nanoseconds;
}

interface AnyResult {
  event: "result";
  query: number;
  /** The last epoch of the window. */
  epoch: number;
  /** The first instant of the window, if the query has `SINCE`, or is a fixed interval of `query` or `queryParts`. */
  start_ns?: Nanoseconds;
  /** The first instant after the window. */
  end_ns: Nanoseconds;
  /** Whether the window provably ended at most 2 s before this event was taken. */
  fresh: boolean;
  /** Which of the feed's histories proved it, once the operator's recovery has started a second. */
  timeline?: number;
  /**
   * How the feed's publishers did during the window, if the exchange signed any word of that. They `kept_up` throughout,
   * or one was `behind` at its end, or one was `late` earlier in it.
   */
  sources?: "kept_up" | "behind" | "late";
  /** With `sources`: whether one was silent or lagging during the window, so that it may lack trades. */
  incomplete?: boolean;
  /** If the window starts a fixed interval, by how much the slowest publisher lagged then. */
  start_lag_ms?: number;
  /** The same if it ends one. */
  end_lag_ms?: number;
  relay: string;
  /** The bytes of proof since the query's last result. */
  bytes: number;
}

/** The whole result of an aggregate, in the order of its `ORDER BY`, and otherwise by symbol and kind. */
export interface RowsResult extends AnyResult {
  rows: Row[];
  /** Where amendments that took effect in the result's last step have changed its symbols, if any did. */
  restated?: Restated[];
}

/** How the result of `SELECT *` differs from the last. A `TradeWindow` keeps the whole. */
export interface TradesResult extends AnyResult {
  /** Set when `added` is the whole window, as in a query's very first result. */
  reset?: true;
  /** How many of the oldest trades left. */
  expired: number;
  /** The trades that entered, in sequence order. A resume from a cursor repeats none. */
  added: Trade[];
  /** The amendments that took effect in the result's last step, however old their trades, if any did. */
  amended?: Amended[];
  /** In the first result after a resume: the rest of the window, which comes before `added`. */
  kept?: Trade[];
  /** How many trades the window now holds. */
  size: number;
}

/** A verified result. Each comes once and in order, however late, unless its query asks for `LATEST ONLY`. */
export type Result = RowsResult | TradesResult;

/** A query that starts at the present has been given its first epoch, so the cursor now covers it. */
export interface Started {
  event: "started";
  query: number;
  epoch: number;
}

/**
 * The last result of a query with `ON CHANGE` still holds at `epoch`, and the cursor has moved there. It comes every
 * 10 s, and at once when the query is fresh again.
 */
export interface Unchanged {
  event: "unchanged";
  query: number;
  epoch: number;
  fresh: boolean;
  /** As in a result. */
  timeline?: number;
}

/** A query with `LATEST ONLY` has passed over its results from `epoch` on. That for `next_epoch` follows. */
export interface Skipped {
  event: "skipped";
  query: number;
  epoch: number;
  next_epoch: number;
}

/** A query that started at an epoch or resumed has no result left that is over 2 s old. */
export interface CaughtUp {
  event: "caught_up";
  query: number;
}

/** A query names symbols that have provably never traded. They are compared byte for byte. */
export interface NeverTraded {
  event: "never_traded";
  query: number;
  symbols: string[];
}

/** A query's last result has grown too old. It is fresh again with its next fresh result. */
export interface Stale {
  event: "stale";
  query: number;
}

/** One of the feed's publishers is silent or lagging, so results may be `incomplete`. */
export interface SourcesBehind {
  event: "sources_behind";
  query: number;
  /** False if it is only that no relay has shown otherwise for 2 s. */
  proven: boolean;
}

/** No publisher is behind any longer. A result whose window reaches back into that time still says so. */
export interface SourcesCaughtUp {
  event: "sources_caught_up";
  query: number;
}

/** The exchange has given up a history that some of a query's earlier results came from. The next is exact again. */
export interface Rewritten {
  event: "rewritten";
  query: number;
  /** The results from this epoch on may no longer hold, or any of them if it is null. */
  epoch: number | null;
}

/** No relay will serve a query. `reason` is partly in a relay's untrusted words. */
export interface Ended {
  event: "ended";
  query: number;
  reason: string;
}

/** A relay's message failed verification and changed nothing. */
export interface Rejected {
  event: "rejected";
  relay: string;
  reason: string;
}

/** A relay declined one query or all. `reason` is in its untrusted words. */
export interface Refused {
  event: "refused";
  query?: number;
  relay: string;
  refusal: "busy" | "over_limit" | "history_gone" | "invalid" | "draining" | "congested" | "unauthorized";
  reason: string;
}

/** A connection failed before it brought anything. */
export interface Unreachable {
  event: "unreachable";
  relay: string;
  reason: string;
}

/** Results come over another connection from here on. `reason` may be partly in a relay's untrusted words. */
export interface Switched {
  event: "switched";
  from: string;
  to: string;
  reason: string;
}

export type Notice =
  | Started
  | Unchanged
  | Skipped
  | CaughtUp
  | NeverTraded
  | Stale
  | SourcesBehind
  | SourcesCaughtUp
  | Rewritten
  | Ended
  | Rejected
  | Refused
  | Unreachable
  | Switched;

export type ClientEvent = Result | Notice;

/** An event that is about one query. */
export type QueryEvent = Extract<ClientEvent, { query: number }> | (Refused & { query: number });

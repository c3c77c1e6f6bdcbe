/** One query's state, as the frameworks for screens take it. */

import type { Client } from "./client.js";
import { EndedError } from "./errors.js";
import type { Notice, QueryEvent, Result, Row, RowsResult, Trade } from "./events.js";
import { TradeWindow } from "./trade-window.js";
import type { Query } from "./verifier.js";

/** What there is to show of a query. Each change makes a new one, and none is ever altered. */
export interface State {
  /**
   * `waiting` is before the first result. `fresh` means that no result is overdue: the last is at most 2 s old, or the
   * query's step and a second if that is more. A `stale` state is exact, but old. A fixed interval ends as `final`.
   * With `failed` no result is coming, and `error` says why.
   */
  readonly status: "waiting" | "fresh" | "stale" | "final" | "failed";
  /** The last result, which has the times of its window. */
  readonly result?: Result;
  /** An aggregate's rows. */
  readonly rows: readonly Row[];
  /** The whole window of a `SELECT *`, oldest first. */
  readonly trades: readonly Trade[];
  /** For `LAST n BARS` or an interval in parts: one result for each bar or part, oldest first. */
  readonly bars: readonly RowsResult[];
  /** The query's symbols that have provably never traded. */
  readonly neverTraded: readonly string[];
  readonly error?: Error;
}

/** Both functions work apart from their object. */
export interface Store {
  readonly get: () => State;
  /** Calls `listener` now and at each change, until the returned function is called. The query runs while it has one. */
  readonly subscribe: (listener: (state: State) => void) => () => void;
}

const WAITING: State = { status: "waiting", rows: [], trades: [], bars: [], neverTraded: [] };

/** Keeps a store's state by the events of its query. */
export class Keeper {
  readonly store: Store;
  readonly #text: string;
  readonly #onNotice: (event: Notice) => void;
  readonly #listeners = new Set<{ listener: (state: State) => void }>();
  #state = WAITING;
  #window = new TradeWindow();
  #running: { client: Client; query: Query } | undefined;

  /** `onDemand` is called when it may have gained its first listener, or lost its last. */
  constructor(text: string, onDemand: () => void, onNotice: (event: Notice) => void) {
    [this.#text, this.#onNotice] = [text, onNotice];
    this.store = {
      get: () => this.#state,
      subscribe: (listener) => {
        const entry = { listener };
        listener(this.#state);
        this.#listeners.add(entry);
        onDemand();
        return () => void (this.#listeners.delete(entry) && onDemand());
      },
    };
  }

  get isWanted(): boolean {
    return this.#listeners.size > 0;
  }

  /** Subscribes, unless it has done so with this client. */
  start(client: Client): void {
    if (this.#running?.client === client) return;
    try {
      const onEvent = (event: QueryEvent) => this.#take(event);
      let query = client.subscribe(this.#text, { from: "newest", onEvent });
      if (query.lastEpoch !== null) {
        // An interval is shown from its first part.
        client.unsubscribe(query.id);
        query = client.subscribe(this.#text, { onEvent });
      }
      this.#running = { client, query };
    } catch (error) {
      if (this.#state.error?.message !== (error as Error).message) this.fail(error as Error);
    }
  }

  stop(): void {
    this.#running?.client.unsubscribe(this.#running.query.id);
    this.#running = undefined;
    this.#change({ ...WAITING, result: undefined, error: undefined });
  }

  fail(error: Error): void {
    this.#change({ status: "failed", error });
  }

  /** For a tab that comes back, whose timers have stood still. Only `stale` tells the age of a query with `ON CHANGE`. */
  judge(): void {
    const { status, result } = this.#state;
    const { client, query } = this.#running ?? {};
    if (status === "fresh" && !query?.onChange && !client?.isCurrent(result!))
      this.#change({ status: "stale" });
  }

  #take(event: QueryEvent): void {
    const { client, query } = this.#running!;
    if (event.event !== "result") this.#onNotice(event);
    switch (event.event) {
      case "result":
      case "unchanged": {
        const status =
          event.epoch === query.lastEpoch ? "final" : client.isCurrent(event) ? "fresh" : "stale";
        if (event.event === "unchanged") return this.#change({ status });
        if ("added" in event) this.#window.apply(event);
        const shown = "added" in event ? { trades: this.#window.slice() } : this.#withRows(event, query);
        return this.#change({ ...shown, status, result: event, error: undefined });
      }
      case "stale":
        return this.#change({ status: "stale" });
      case "never_traded":
        return this.#change({ neverTraded: event.symbols });
      case "ended":
        return this.fail(new EndedError(event.reason));
      case "rewritten":
        // Earlier bars and parts may be gone too, so all is proven anew.
        this.stop();
        return this.start(client);
    }
  }

  #withRows(result: RowsResult, { lastEpoch }: Query): Partial<State> {
    const { bars } = this.#state;
    return {
      rows: result.rows,
      bars: lastEpoch === null ? bars : [...bars.filter(({ epoch }) => epoch < result.epoch), result],
    };
  }

  #change(change: Partial<State>): void {
    const state = (this.#state = { ...this.#state, ...change });
    // Each in a call of its own, so that one that throws holds up no other.
    for (const entry of this.#listeners)
      queueMicrotask(() => this.#listeners.has(entry) && this.#state === state && entry.listener(state));
  }
}

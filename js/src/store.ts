/** One query's state, as the frameworks for screens take it. */

import type { Client } from "./client.js";
import { EndedError } from "./errors.js";
import type { Notice, QueryEvent, Result, Row, RowsResult, Trade, TradesResult } from "./events.js";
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

/** The results of a forming bar share a start. A part has none, and its end serves. */
const placeOf = ({ start_ns, end_ns }: RowsResult) => BigInt(start_ns ?? end_ns);

/** Whether a result tells of an amendment in one of the bars before its own. */
const isRestating = (result: RowsResult, [oldest]: readonly RowsResult[]) =>
  result.restated?.some(
    ({ from_ns, to_ns }) => BigInt(from_ns) < placeOf(result) && BigInt(to_ns) > placeOf(oldest!),
  );

/** Keeps a store's state by the events of its query. */
export class Keeper {
  readonly store: Store;
  readonly #text: string;
  readonly #onDemand: () => void;
  readonly #onNotice: (event: Notice) => void;
  readonly #listeners = new Set<{ listener: (state: State) => void }>();
  #state = WAITING;
  #window = new TradeWindow();
  #running: { client: Client; query: Query; isRestated?: boolean } | undefined;
  /** The bars have every amendment that a result before this epoch tells of. */
  #askedAgainAt = 0;

  /** `onDemand` is called when it may need to be started or stopped. */
  constructor(text: string, onDemand: () => void, onNotice: (event: Notice) => void) {
    [this.#text, this.#onDemand, this.#onNotice] = [text, onDemand, onNotice];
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
    this.#leave();
    this.#change({ ...WAITING, result: undefined, error: undefined });
  }

  fail(error: Error): void {
    this.#change({ status: "failed", error });
  }

  /** For a tab that comes back, whose timers have stood still. Only `stale` tells the age of a query with `ON CHANGE`. */
  judge(): void {
    const { status, result } = this.#state;
    if (status === "fresh" && this.#running?.query.onChange === false) this.#judge(result!.epoch);
  }

  #take(event: QueryEvent): void {
    const { query } = this.#running!;
    if (event.event !== "result") this.#onNotice(event);
    switch (event.event) {
      case "result":
        this.#change({
          ...("added" in event ? this.#withTrades(event) : this.#withRows(event, query)),
          error: undefined,
        });
        this.#judge(this.#state.result!.epoch);
        if (query.bars && "rows" in event)
          this.#followAmendments(event.epoch, isRestating(event, this.#state.bars));
        return;
      case "unchanged":
        this.#judge(event.epoch);
        return this.#followAmendments(event.epoch);
      case "stale":
        return this.#change({ status: "stale" });
      case "never_traded":
        return this.#change({ neverTraded: event.symbols });
      case "ended":
        return this.fail(new EndedError(event.reason));
      case "rewritten":
        // Earlier bars and parts may be gone too, so all is proven anew.
        this.stop();
        return this.#onDemand();
    }
  }

  /**
   * Asks again after an amendment of a finished bar. The bars on show stay until each has been proven again.
   * Finished bars have only the amendments from before the newest result's step, so this waits for a later `epoch`.
   */
  #followAmendments(epoch: number, restates = false): void {
    const running = this.#running!;
    if (running.isRestated && this.#state.status === "fresh") {
      this.#askedAgainAt = epoch;
      this.#leave();
      this.#onDemand();
    }
    running.isRestated ||= restates && epoch >= this.#askedAgainAt;
  }

  #leave(): void {
    this.#running?.client.unsubscribe(this.#running.query.id);
    this.#running = undefined;
  }

  /** `epoch` is the last at which the state is known to have held. */
  #judge(epoch: number): void {
    const { client, query } = this.#running!;
    const isCurrent = client.isCurrent({ query: query.id, epoch });
    const status = epoch === query.lastEpoch ? "final" : isCurrent ? "fresh" : "stale";
    if (status !== this.#state.status) this.#change({ status });
  }

  #withTrades(result: TradesResult): Partial<State> {
    this.#window.apply(result);
    return { result, trades: this.#window.slice() };
  }

  #withRows(result: RowsResult, query: Query): Partial<State> {
    if (!query.bars && query.lastEpoch === null) return { result, rows: result.rows };
    const bars = [...this.#state.bars];
    const before = bars.findLastIndex((bar) => placeOf(bar) < placeOf(result));
    const isReplacing = before + 1 < bars.length && placeOf(bars[before + 1]!) === placeOf(result);
    bars.splice(before + 1, Number(isReplacing), result);
    const newest = bars.at(-1)!;
    return { result: newest, rows: newest.rows, bars: bars.slice(-query.bars) };
  }

  #change(change: Partial<State>): void {
    const state = (this.#state = { ...this.#state, ...change });
    // Each in a call of its own, so that one that throws holds up no other.
    for (const entry of this.#listeners)
      queueMicrotask(() => this.#listeners.has(entry) && this.#state === state && entry.listener(state));
  }
}

import { inNewTask, whenOnline } from "#platform";

import type { Cursor } from "./cursor.js";
import type { ClientEvent, QueryEvent, Result, TradesResult } from "./events.js";
import { Link } from "./link.js";
import { Module } from "./module.js";
import {
  checkOptions,
  type From,
  fromText,
  OPTIONS,
  type Options,
  type SubscribeOptions,
} from "./options.js";
import { isA, UNWRAPPED, unwrapThis } from "./realms.js";
import type { Stats } from "./stats.js";
import { type Fetched, fetchToken, secretOf } from "./tokens.js";
import { type NumberedCursor, type Query, Verifier } from "./verifier.js";
import { type Step, TAKEN_OVER, Wait } from "./wait.js";

/** How long reading goes ahead of the timers and the application, so that a long proof holds up neither. */
const READ_AHEAD_MS = 50;
/** Timers stop while the machine is suspended, so none is trusted for longer than this. */
const LONGEST_SLEEP_MS = 500;

const DONE: Step = { done: true, value: undefined };

/** For how many results with amendments a query keeps what `sizeBefore` cannot tell. */
const AMENDED_KEPT = 10_000;

/** How many events about no query wait for an iteration that may never come, while handlers take all the others. */
const NOTICES_KEPT = 100;

/** How long after the next result's time a query turns stale, if its step is over a second. */
const GRACE_MS = 1000;

/** For a result with no amendment. */
const sizeBefore = ({ size, expired, added }: TradesResult): number => size + expired - added.length;

/**
 * Keeps queries answered through untrusted relays, and yields each result once and in order.
 *
 * The verifier makes every decision. This adds sockets and timers. An application that pauses loses nothing, and
 * results that have aged meanwhile are marked as not fresh.
 *
 * A result's freshness is judged as its step's `value` is read. Each event is handed over at the end of a task of its
 * own, so all that a script does in one turn counts as one change.
 */
export class Client implements AsyncIterableIterator<ClientEvent, undefined> {
  static {
    unwrapThis(this);
  }

  readonly [UNWRAPPED] = (): unknown => this;
  /** Until it is closed. */
  #verifier: Verifier | undefined;
  /** What is still asked for after closing. */
  #last: { cursor: string; recording: Uint8Array<ArrayBuffer> } | undefined;
  readonly #links = new Map<number, Link>();
  readonly #queries: Map<number, Query>;
  readonly #handlers = new Map<number, (event: QueryEvent) => void>();
  readonly #notices: ClientEvent[] = [];
  /**
   * For each `SELECT *`: the epoch of its very first result, if that has been taken here, and the size before each of
   * its results with amendments.
   */
  readonly #taken = new Map<number, { first?: number; sizes: Map<number, number | null | undefined> }>();
  /** Where each query was when its history was rewritten, for a cursor that is to go back to before that. */
  readonly #rewrites: { id: number; place: Cursor["queries"][number] | undefined }[] = [];
  readonly #keepOpen: boolean;
  readonly #life = new AbortController();
  #waiter: Wait | undefined;
  /** The last wait that has had an event. */
  #served: Wait | undefined;
  /** Events that nothing had looked at when their queries were unsubscribed. */
  readonly #missed: ClientEvent[] = [];
  #failure: Error | undefined;
  #isScheduled = false;
  /** For a closed feed, gets the next token. */
  #fetchToken: (() => Promise<Fetched>) | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #timerAtMs = Infinity;

  /**
   * Subscribes to `queries`, whose events have their index as `query`. It returns before any relay has answered.
   *
   * @param feed The text of `feed.toml`. It holds the key that everything is checked against, so get it from the
   * exchange and never from a relay. Given a promise of it, the verifier loads meanwhile.
   */
  static async open(
    feed: string | Promise<string>,
    queries: readonly string[] = [],
    options: Options = {},
  ): Promise<Client> {
    if (!Array.isArray(queries)) throw new TypeError("give the queries as an array");
    checkOptions(options, OPTIONS);
    const { prefer, signal, record = false, unconfirmed = false, keepOpen = false } = options;
    const relays = options.relays?.length === 0 ? undefined : options.relays;
    const [from, cursor] = [fromText(options.from), JSON.stringify(options.cursor ?? undefined)];
    const secret = secretOf(options.token, options.tokenKey);
    const [text, module] = await Promise.all([feed, Module.load(options.wasm)]);
    if (typeof text !== "string") throw new TypeError("give the feed file's text, as a string");
    signal?.throwIfAborted();
    const client = new Client(
      new Verifier(module, { feed: text, queries, from, relays, prefer, cursor, record, unconfirmed }),
      keepOpen,
    );
    if (secret) {
      const key = client.#open().holdKey(secret);
      client.#fetchToken = fetchToken.bind(null, options.token!, key, client.#life.signal);
    }
    const close = () => client.close();
    signal?.addEventListener("abort", close);
    // As an option of that call, it would have to be of the same realm as `signal`.
    client.#life.signal.addEventListener("abort", () => signal?.removeEventListener("abort", close));
    return client;
  }

  private constructor(verifier: Verifier, keepOpen: boolean) {
    [this.#verifier, this.#keepOpen] = [verifier, keepOpen];
    this.#queries = new Map(verifier.queries.map((query) => [query.id, query]));
    this.#schedule();
    Client.#retryWhenOnline(new WeakRef(this), this.#life.signal);
  }

  /** The listener must not keep a client that has been dropped. */
  static #retryWhenOnline(client: WeakRef<Client>, signal: AbortSignal): void {
    whenOnline(() => client.deref()?.retryNow(), signal);
  }

  /** The queries, in the order of their ids. One that has ended stays until it is unsubscribed. */
  get queries(): Query[] {
    return [...this.#queries.values()];
  }

  /**
   * Adds a query. Throws a `QueryError` if it is not valid. An interval that the cursor has passed has no event.
   *
   * A client's events keep one order. So while it has a query without `onEvent`, handlers go at the iteration's pace.
   */
  subscribe(text: string, options?: From | SubscribeOptions): Query {
    const given = (isA(options, "Object") ? options : { from: options }) as SubscribeOptions;
    checkOptions(given, ["from", "onEvent"]);
    const { from, onEvent } = given;
    if (onEvent !== undefined && typeof onEvent !== "function")
      throw new TypeError("give onEvent as a function");
    const query = this.#open().subscribe(text, fromText(from));
    if (onEvent) this.#handlers.set(query.id, onEvent);
    this.#queries.set(query.id, query);
    this.#schedule();
    return query;
  }

  /** Ends a query. No further event is about it. */
  unsubscribe(id: number): void {
    this.#handlers.delete(id);
    if (this.#verifier && this.#queries.delete(id)) this.#verifier.unsubscribe(id);
    // Only a query that the client was opened with keeps its place.
    if (this.#verifier && id >= this.#verifier.queries.length) this.#taken.delete(id);
    this.#schedule();
  }

  /**
   * Stops asking relays for a query, or for all that it has. Each keeps its place, and turns stale as usual. Once all are
   * paused, the client has no connection.
   */
  pause(id?: number): void {
    this.#setPaused(id, true);
  }

  /** Has a paused query go on, or all. It gets every result that it has missed, or with `LATEST ONLY` the newest. */
  resume(id?: number): void {
    this.#setPaused(id, false);
  }

  /** Asks a relay at once if results are late. A browser's `online` event calls it. */
  retryNow(): void {
    this.#verifier?.retryNow();
    this.#schedule();
  }

  /** Whether a result that was taken earlier is still fresh. None is once the client is closed. */
  isFresh(result: Pick<Result, "epoch">): boolean {
    return this.#verifier?.isFresh(result.epoch) ?? false;
  }

  /**
   * Whether a result, or an `unchanged` event, still keeps its query from being stale. It does while it is fresh, or
   * for the query's step and a second if that is longer. The last result of a fixed interval does for ever.
   */
  isCurrent({ query, epoch }: Pick<Result, "query" | "epoch">): boolean {
    const { step = 0, epochMs = 1, lastEpoch } = this.#queries.get(query) ?? {};
    return (
      epoch === lastEpoch ||
      this.isFresh({ epoch: epoch + Math.max(step - Math.ceil(GRACE_MS / epochMs), 0) })
    );
  }

  /** The relay in use, those that are shunned, each query's age, and counts of what has happened. */
  stats(): Stats {
    return this.#open().stats();
  }

  /**
   * The place after the last event that was taken, or with `pending` just before that result.
   *
   * A query that starts at the present has no place until its `started` event, so store the cursor then too.
   *
   * Given only by `query` and `epoch`, a `SELECT *` result that is not the last one taken resumes with `expired` 0.
   */
  cursor(pending?: Result | Pick<Result, "query" | "epoch">): Cursor {
    const [cursor, ids, before] = this.#last
      ? (JSON.parse(this.#last.cursor) as NumberedCursor)
      : this.#open().cursor();
    const goBefore = (result: NonNullable<typeof pending>) => {
      const place = cursor.queries[ids.indexOf(result.query)];
      if (!place) return;
      if (before[result.query]?.next_epoch === result.epoch)
        return void Object.assign(place, before[result.query]);
      const taken = this.#taken.get(result.query);
      place.next_epoch = result.epoch;
      const undone = this.#rewrites.find(
        (it) => it.id === result.query && result.epoch <= (it.place?.next_epoch ?? -1),
      );
      if (undone) place.mark = undone.place?.mark;
      if ("added" in result ? result.reset : result.epoch === taken?.first) place.size = null;
      else if (taken?.sizes.has(result.epoch)) place.size = taken.sizes.get(result.epoch);
      else if ("added" in result) place.size = sizeBefore(result);
      else if (taken && result.epoch <= (place.last_epoch ?? -1)) place.size = 0;
    };
    for (const event of [...this.#missed, this.#served?.unseen])
      if (event?.event === "result") goBefore(event);
    if (pending) goBefore(pending);
    return cursor;
  }

  /** With the option `record`, the next bytes of a recording that proves the results taken so far. */
  takeRecording(): Uint8Array<ArrayBuffer> {
    if (!this.#last) return this.#open().takeRecording();
    const { recording } = this.#last;
    this.#last.recording = new Uint8Array();
    return recording;
  }

  /** Closes every connection and ends the iteration. Leaving a `for await` loop does the same. */
  close(): void {
    if (this.#verifier && !this.#failure) {
      this.#last = {
        cursor: JSON.stringify(this.#verifier.cursor()),
        recording: this.#verifier.takeRecording(),
      };
    }
    this.#verifier?.close();
    this.#verifier = undefined;
    this.#life.abort();
    clearTimeout(this.#timer);
    this.#links.forEach((link) => link.close());
    this.#links.clear();
    if (this.#failure) this.#endWait()?.reject(this.#failure);
    else this.#endWait()?.resolve(DONE);
  }

  /**
   * The next event. The iteration is done once the client is closed or has no query left.
   *
   * `signal` cancels the wait, and nothing is lost. There is one wait at a time, so a later one also cancels it.
   *
   * An event that comes after this promise has lost a `Promise.race` goes to the next call, unless it is read first.
   * A function that awaits it takes the event, even if that function has lost a race.
   */
  next(options: { signal?: AbortSignal } = {}): Promise<Step> {
    const wait = new Wait();
    try {
      checkOptions(options, ["signal"]);
      const { signal } = options;
      signal?.throwIfAborted();
      this.#endWait()?.reject(new Error(TAKEN_OVER));
      const cancel = () => this.#endWait()?.reject(signal?.reason);
      signal?.addEventListener("abort", cancel);
      wait.release = () => signal?.removeEventListener("abort", cancel);
      this.#waiter = wait;
      if (this.#verifier) this.#schedule();
      else this.close();
    } catch (error) {
      wait.reject(error);
    }
    return wait.promise;
  }

  return(): Promise<Step> {
    this.close();
    return this.next();
  }

  [Symbol.asyncIterator](): this {
    return this;
  }

  readonly #judge = (event: ClientEvent): ClientEvent => {
    const hasAged = "fresh" in event && event.fresh && !this.isFresh(event);
    // The application may have frozen it since it was last read.
    return !hasAged || Reflect.set(event, "fresh", false) ? event : { ...event, fresh: false };
  };

  #setPaused(id: number | undefined, isPaused: boolean): void {
    // A listener's event would otherwise name no query, and nothing would be paused.
    if (id !== undefined && typeof id !== "number")
      throw new TypeError("give a query's id, or nothing for all");
    for (const query of this.#queries.keys())
      if (query === (id ?? query)) this.#verifier?.setPaused(query, isPaused);
    this.#schedule();
  }

  #open(): Verifier {
    if (!this.#verifier) throw this.#failure ?? new Error("the client is closed");
    return this.#verifier;
  }

  #endWait(): Wait | undefined {
    const waiter = this.#waiter;
    this.#waiter = undefined;
    waiter?.release();
    return waiter;
  }

  #takeUnseen(): ClientEvent | undefined {
    const event = this.#served?.takeOver();
    if (!event || !("query" in event) || event.query === undefined || this.#queries.has(event.query))
      return event;
    this.#missed.push(event);
    return undefined;
  }

  #schedule(): void {
    if (!this.#isScheduled) inNewTask(() => this.#drive());
    this.#isScheduled = true;
  }

  /** Does all that can be done. It runs from callbacks, so a failure goes to the iteration. */
  #drive(): void {
    this.#isScheduled = false;
    const verifier = this.#verifier;
    if (!verifier) return;
    try {
      // Reading comes first: it may show that time has passed, and a relay is not to blame for what waits here.
      const untilMs = performance.now() + READ_AHEAD_MS;
      while (this.#receive(verifier)) {
        if (performance.now() < untilMs) continue;
        this.#schedule();
        break;
      }
      verifier.handleTimeout();
      const isAllHandled = this.#handlers.size > 0 && this.#handlers.size === this.#queries.size;
      const held = this.#waiter && (this.#takeUnseen() ?? this.#notices.shift());
      const event = held ?? (this.#waiter || isAllHandled ? verifier.pollEvent() : undefined);
      if (this.#fetchToken && verifier.pollToken()) void this.#renew(this.#fetchToken);
      this.#act(verifier);
      this.#setTimer(verifier.timeoutMs());
      if (event?.event === "rewritten") {
        const [{ queries }, ids] = verifier.cursor();
        this.#rewrites.push({ id: event.query, place: queries[ids.indexOf(event.query)] });
      }
      if (event && "added" in event) this.#noteTaken(verifier, event);
      if (event) this.#give(event);
      else if (!this.#keepOpen && verifier.isIdle()) this.#endWait()?.resolve(DONE);
    } catch (cause) {
      this.#failure = new Error("the verifier failed", { cause });
      this.close();
      const reason = `the verifier failed: ${String(cause)}`;
      for (const query of this.#handlers.keys()) this.#give({ event: "ended", query, reason });
    }
  }

  #give(event: ClientEvent): void {
    const { query } = event as QueryEvent;
    if (this.#handlers.has(query)) {
      // Out of this call, so that what it throws is no failure of the verifier.
      queueMicrotask(() => this.#handlers.get(query)?.(this.#judge(event) as QueryEvent));
    } else if (this.#waiter) {
      return (this.#served = this.#endWait())?.give(event, this.#judge);
    } else if (this.#notices.push(event) > NOTICES_KEPT) {
      this.#notices.shift();
    }
    this.#schedule();
  }

  #noteTaken(verifier: Verifier, { query, epoch, reset, amended }: TradesResult): void {
    const taken = this.#taken.get(query) ?? {
      first: undefined,
      sizes: new Map<number, number | null | undefined>(),
    };
    this.#taken.set(query, taken);
    if (reset) taken.first = epoch;
    if (amended) taken.sizes.set(epoch, verifier.cursor()[2][query]?.size);
    if (taken.sizes.size > AMENDED_KEPT) taken.sizes.delete(taken.sizes.keys().next().value!);
  }

  async #renew(fetch: () => Promise<Fetched>): Promise<void> {
    // The application's function must not run in the midst of a turn, which it could close.
    const fetched = await Promise.resolve().then(fetch);
    this.#verifier?.handleToken(fetched);
    this.#schedule();
  }

  /** Passes on one piece from each connection, and returns whether there was any. */
  #receive(verifier: Verifier): boolean {
    let received = false;
    for (const [id, link] of this.#links) {
      const piece = verifier.wantsBytes() ? link.take() : undefined;
      if (piece === undefined) continue;
      received = true;
      if (piece instanceof Uint8Array) {
        verifier.handleBytes(id, piece);
      } else {
        this.#links.delete(id);
        verifier.handleClosed(id, piece);
      }
    }
    return received;
  }

  #act(verifier: Verifier): void {
    for (let action; (action = verifier.pollAction());) {
      if (action.kind === "connect") {
        this.#links.set(action.link, new Link(action.relay, () => this.#schedule()));
      } else if (action.kind === "send") {
        this.#links.get(action.link)?.send(action.bytes);
      } else {
        this.#links.get(action.link)?.close();
        this.#links.delete(action.link);
      }
    }
  }

  /** A hidden tab may run this late. That delays a failover or a `stale` event, and never makes a result fresh. */
  #setTimer(waitMs: number): void {
    const nowMs = performance.now();
    if (nowMs + waitMs >= this.#timerAtMs) return;
    this.#timerAtMs = nowMs + Math.min(waitMs, LONGEST_SLEEP_MS);
    clearTimeout(this.#timer);
    const wake = () => {
      this.#timerAtMs = Infinity;
      this.#schedule();
    };
    this.#timer = setTimeout(wake, Math.max(Math.ceil(this.#timerAtMs - nowMs), 0));
  }
}

import { readFile } from "#platform";

import { Clock } from "./clock.js";
import { checkCursor, type Cursor, CURSOR_VERSION, isCount } from "./cursor.js";
import { CursorError } from "./errors.js";
import type { ClientEvent, Result } from "./events.js";
import { Link } from "./link.js";
import { type Query, Verifier } from "./verifier.js";

/** Timers stop while the machine is suspended, so none is trusted for longer than this. */
const LONGEST_SLEEP_MS = 500;

/** A first result: by its epoch, or as the first whose window ends at or after a time. */
export type From = number | Date;

export interface Options {
  /** Replaces the feed's list, and is tried in this order. Each is `host:port` or `tls://host:port`. */
  relays?: readonly string[];
  /** Where results begin, if not at the present. A cursor's place comes first. */
  from?: From;
  /** From `Client.cursor()`, for the same queries. */
  cursor?: Cursor;
  /** Closes the client. */
  signal?: AbortSignal;
  /** The content of `tickproof/tickproof.wasm`, where a bundler leaves that file behind. */
  wasm?: BufferSource | WebAssembly.Module;
}

interface Waiter {
  resolve(result: IteratorResult<ClientEvent, undefined>): void;
  reject(error: unknown): void;
}

let packaged: WebAssembly.Module | undefined;

async function compile(wasm: Options["wasm"]): Promise<WebAssembly.Module> {
  if (wasm) return wasm instanceof WebAssembly.Module ? wasm : WebAssembly.compile(wasm);
  packaged ??= await WebAssembly.compile(await readFile(new URL("./tickproof.wasm", import.meta.url)));
  return packaged;
}

/**
 * Keeps queries answered through untrusted relays, and yields each result once and in order.
 *
 * The verifier makes every decision. This adds sockets, a clock and timers. An application that pauses loses
 * nothing, and results that have aged meanwhile are marked as not fresh.
 */
export class Client implements AsyncIterableIterator<ClientEvent, undefined> {
  readonly #verifier: Verifier;
  readonly #clock = new Clock((nowMs) => this.#verifier.calls.handle_clock_jump(nowMs));
  readonly #links = new Map<number, Link>();
  readonly #places = new Map<number, { query: Query; next: number | undefined }>();
  readonly #waiters: Waiter[] = [];
  /** Aborted once it is closed. */
  readonly #life = new AbortController();
  #failure: Error | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #timerAtMs = Infinity;

  /**
   * Subscribes to `queries`, whose events have their index as `query`. It returns before any relay has answered.
   *
   * @param feed The text of `feed.toml`. It holds the key that everything is checked against, so get it from the
   * exchange and never from a relay.
   */
  static async open(feed: string, queries: readonly string[] = [], options: Options = {}): Promise<Client> {
    const { relays = [], cursor, signal } = options;
    if (typeof feed !== "string") throw new TypeError("give the feed file's text, as a string");
    if (typeof queries === "string") throw new TypeError("give the queries as an array");
    const malformed = relays.find((relay) => !/^(tls:\/\/)?[^\s/?#@]+:\d+$/.test(relay));
    if (malformed !== undefined) {
      throw new TypeError(`a relay is host:port or tls://host:port, not ${JSON.stringify(malformed)}`);
    }
    if (cursor !== undefined) checkCursor(cursor, queries);
    const instance = await WebAssembly.instantiate(await compile(options.wasm));
    signal?.throwIfAborted();
    const verifier = new Verifier(instance, feed, relays, cursor?.lowest_serial ?? 0);
    if (cursor && cursor.feed !== verifier.feedId)
      throw new CursorError("the cursor belongs to another feed");

    const client = new Client(verifier);
    queries.forEach((text, index) => client.#add(text, cursor?.queries[index]?.next_epoch ?? options.from));
    signal?.addEventListener("abort", () => client.close(), { signal: client.#life.signal });
    client.#drive();
    return client;
  }

  private constructor(verifier: Verifier) {
    this.#verifier = verifier;
  }

  /** The queries, in the order of their ids. One that has ended stays until it is unsubscribed. */
  get queries(): Query[] {
    return Array.from(this.#places.values(), (place) => place.query);
  }

  /** Adds a query. Throws a `QueryError` if it is not valid. */
  subscribe(text: string, from?: From): Query {
    if (this.#life.signal.aborted) throw new Error("the client is closed");
    const query = this.#add(text, from);
    this.#drive();
    return query;
  }

  /** Ends a query. No further event is about it. */
  unsubscribe(id: number): void {
    if (this.#places.delete(id)) this.#drive(() => this.#verifier.calls.unsubscribe(id, this.#clock.now()));
  }

  /** Whether a result that was taken earlier is still fresh. */
  isFresh(result: Pick<Result, "epoch">): boolean {
    return this.#verifier.calls.is_fresh(result.epoch, this.#clock.now()) === 1;
  }

  /**
   * The place after the last result that was taken, or with `pending` just before that result.
   *
   * Until its first result a query has no place, and would start again at the present. So unless a result's effect
   * and the cursor are stored in one step, store `cursor(result)` before acting on it.
   */
  cursor(pending?: Pick<Result, "query" | "epoch">): Cursor {
    const places = Array.from(this.#places.values(), ({ query, next }) => ({
      query: query.text,
      next_epoch: query.id === pending?.query ? pending.epoch : (next ?? null),
    }));
    return {
      version: CURSOR_VERSION,
      feed: this.#verifier.feedId,
      lowest_serial: this.#verifier.calls.lowest_serial(),
      queries: places,
    };
  }

  /** Closes every connection and ends the iteration. Leaving a `for await` loop does the same. */
  close(): void {
    this.#life.abort();
    clearTimeout(this.#timer);
    this.#links.forEach((link) => link.close());
    this.#links.clear();
    for (const waiter of this.#waiters.splice(0)) {
      if (this.#failure) waiter.reject(this.#failure);
      else waiter.resolve({ done: true, value: undefined });
    }
  }

  /** The next event. The iteration is done once the client is closed or has no query left. */
  async next(): Promise<IteratorResult<ClientEvent, undefined>> {
    const step = await new Promise<IteratorResult<ClientEvent, undefined>>((resolve, reject) => {
      this.#waiters.push({ resolve, reject });
      this.#drive();
    });
    if (step.value?.event === "result") this.#take(step.value);
    return step;
  }

  return(): Promise<IteratorResult<ClientEvent, undefined>> {
    this.close();
    return this.next();
  }

  [Symbol.asyncIterator](): this {
    return this;
  }

  #add(text: string, from: From | undefined): Query {
    const start = from instanceof Date ? from.getTime() : (from ?? 0);
    if (!isCount(start)) throw new RangeError(`results begin at an epoch or a Date, not at ${String(from)}`);
    const next = from instanceof Date ? this.#verifier.calls.epoch_ending(BigInt(start) * 1_000_000n) : from;
    const query = this.#verifier.subscribe(text, next, this.#clock.now());
    this.#places.set(query.id, { query, next });
    return query;
  }

  /** Does all that can be done, after `first`. It runs from callbacks, so a failure goes to the iteration. */
  #drive(first?: () => void): void {
    if (this.#life.signal.aborted) return this.close();
    try {
      first?.();
      // Verifying stops at a delivery, or the result would age before it is seen.
      while (!this.#deliver() && this.#receive());
      this.#act();
      this.#setTimer();
    } catch (cause) {
      this.#failure = new Error("the verifier failed", { cause });
      this.close();
    }
  }

  /** Hands events to those who wait, and returns whether there were any. */
  #deliver(): boolean {
    const waiting = this.#waiters.length;
    while (this.#waiters.length > 0) {
      const event = this.#verifier.pollEvent(this.#clock.now());
      if (!event && !this.#verifier.calls.is_idle()) break;
      this.#waiters
        .shift()
        ?.resolve(event ? { done: false, value: event } : { done: true, value: undefined });
    }
    return this.#waiters.length < waiting;
  }

  #take(result: Result): void {
    // Judged last, since building a large result, or other work of the script, may have held it up.
    result.fresh &&= this.isFresh(result);
    const place = this.#places.get(result.query);
    if (place) place.next = result.epoch + place.query.step;
  }

  /** Passes on one piece from each connection, and returns whether there was any. */
  #receive(): boolean {
    let received = false;
    for (const [id, link] of this.#links) {
      const piece = this.#verifier.calls.wants_bytes() ? link.take() : undefined;
      if (piece === undefined) continue;
      received = true;
      if (typeof piece !== "string") {
        this.#verifier.handleBytes(id, piece, this.#clock.now());
      } else {
        this.#links.delete(id);
        this.#verifier.handleClosed(id, piece, this.#clock.now());
      }
    }
    return received;
  }

  #act(): void {
    for (let action; (action = this.#verifier.pollAction());) {
      if (action.kind === "connect") {
        this.#links.set(action.link, new Link(action.relay, () => this.#drive()));
      } else if (action.kind === "send") {
        this.#links.get(action.link)?.send(action.bytes);
      } else {
        this.#links.get(action.link)?.close();
        this.#links.delete(action.link);
      }
    }
  }

  /** A hidden tab may run this late. That delays a failover or a `stale` event, and never makes a result fresh. */
  #setTimer(): void {
    const dueMs = this.#verifier.calls.poll_timeout();
    if (dueMs >= this.#timerAtMs) return;
    const nowMs = this.#clock.now();
    this.#timerAtMs = Math.min(dueMs, nowMs + LONGEST_SLEEP_MS);
    clearTimeout(this.#timer);
    const wake = () => {
      this.#timerAtMs = Infinity;
      this.#drive(() => this.#verifier.calls.handle_timeout(this.#clock.now()));
    };
    this.#timer = setTimeout(wake, Math.ceil(this.#timerAtMs - nowMs));
  }
}

/** One subscriber in the module, behind ordinary arguments. */

import { Clock } from "./clock.js";
import type { Cursor, Place } from "./cursor.js";
import type { ClientEvent, Column, TradesResult } from "./events.js";
import type { End } from "./link.js";
import type { Module } from "./module.js";
import type { Stats } from "./stats.js";
import { keyText, type Fetched } from "./tokens.js";

export type Action =
  | { kind: "connect"; link: number; relay: string }
  | { kind: "send"; link: number; bytes: Uint8Array<ArrayBuffer> }
  | { kind: "close"; link: number };

/** With the id of each of its queries, if this client has followed it, and each id's place before its last result. */
export type NumberedCursor = [Cursor, (number | null)[], Record<number, Place | undefined>];

/** A query that a client answers. */
export interface Query {
  /** What its events have as `query`. A client counts from 0. */
  readonly id: number;
  readonly text: string;
  /** The selected columns in order, or none for `SELECT *`. */
  readonly columns: readonly Column[];
  /** The epochs between its results. */
  readonly step: number;
  /** How long an epoch of its feed is. */
  readonly epochMs: number;
  /** The epoch of its last result, if it is over a fixed interval. */
  readonly lastEpoch: number | null;
  /** The n of its `LAST n BARS`, or else 0. */
  readonly bars: number;
  /** Whether it has `ON CHANGE`. */
  readonly onChange: boolean;
}

/** `Opening` of `wasm/src/lib.rs`, without its seed. */
export interface Opening {
  feed: string;
  queries: readonly string[];
  from: string | undefined;
  relays: readonly string[] | undefined;
  prefer: string | undefined;
  cursor: string | undefined;
  record: boolean;
  unconfirmed: boolean;
}

const SEED_BYTES = 32;
const decoder = new TextDecoder();
/** Frees a subscriber whose client was dropped without being closed. */
const abandoned = new FinalizationRegistry(([module, id]: [Module, number]) => free(module, id));
let opened = 0;

function free({ calls }: Module, id: number): void {
  if (calls.is_sound()) calls.close(id);
}

export class Verifier {
  /** The queries that it was opened with. */
  readonly queries: Query[];
  readonly #module: Module;
  readonly #calls: Module["calls"];
  readonly #id = opened++;
  readonly #clock: Clock;

  constructor(module: Module, opening: Opening) {
    [this.#module, this.#calls] = [module, module.calls];
    const seed = Array.from(crypto.getRandomValues(new Uint8Array(SEED_BYTES)));
    module.write(JSON.stringify({ ...opening, seed }));
    const merge = (monotonicMs: number, wallMs: number) => this.#calls.read_clock(monotonicMs, wallMs);
    const queries = module.text(this.#calls.open(this.#id, merge(performance.now(), Date.now()), Date.now()));
    this.#clock = new Clock(merge, (nowMs) => this.#calls.handle_clock_jump(this.#id, nowMs));
    this.queries = (JSON.parse(queries) as Query[]).map((it) => ({ ...it, text: opening.queries[it.id]! }));
    abandoned.register(this, [module, this.#id], this);
  }

  /** Nothing may be called afterwards. */
  close(): void {
    abandoned.unregister(this);
    free(this.#module, this.#id);
  }

  subscribe(text: string, from: string | undefined): Query {
    this.#module.write(JSON.stringify([text, from]));
    const query = this.#module.text(this.#calls.subscribe(this.#id, this.#clock.now(), Date.now()));
    return { ...(JSON.parse(query) as Query), text };
  }

  unsubscribe(query: number): void {
    this.#calls.unsubscribe(this.#id, query, this.#clock.now());
  }

  setPaused(query: number, isPaused: boolean): void {
    this.#calls[isPaused ? "pause" : "resume"](this.#id, query, this.#clock.now());
  }

  retryNow(): void {
    this.#calls.retry_now(this.#id, this.#clock.now());
  }

  /** Returns the key's public half. */
  holdKey(secret: Uint8Array): string {
    this.#module.write(secret);
    this.#calls.hold_key(this.#id);
    return keyText(this.#module.bytes());
  }

  pollToken(): boolean {
    return this.#calls.poll_token(this.#id) === 1;
  }

  handleToken(fetched: Fetched): void {
    this.#module.write("token" in fetched ? fetched.token : fetched.failure);
    this.#calls.handle_token(this.#id, "token" in fetched ? 0 : 1, this.#clock.now());
  }

  cursor(): NumberedCursor {
    return JSON.parse(this.#module.text(this.#calls.cursor(this.#id))) as NumberedCursor;
  }

  stats(): Stats {
    return JSON.parse(this.#module.text(this.#calls.stats(this.#id, this.#clock.now()))) as Stats;
  }

  takeRecording(): Uint8Array<ArrayBuffer> {
    this.#calls.take_recording(this.#id);
    return this.#module.bytes();
  }

  isFresh(epoch: number): boolean {
    return this.#calls.is_fresh(this.#id, epoch, this.#clock.now()) === 1;
  }

  isIdle(): boolean {
    return this.#calls.is_idle(this.#id) === 1;
  }

  wantsBytes(): boolean {
    return this.#calls.wants_bytes(this.#id) === 1;
  }

  /** How long until `handleTimeout` is due, which may be for ever. */
  timeoutMs(): number {
    return this.#calls.poll_timeout(this.#id) - this.#clock.now();
  }

  handleTimeout(): void {
    this.#calls.handle_timeout(this.#id, this.#clock.now());
  }

  handleBytes(link: number, bytes: Uint8Array): void {
    this.#module.write(bytes);
    this.#calls.handle_bytes(this.#id, link, this.#clock.now());
  }

  handleClosed(link: number, { reason, status = 0 }: End): void {
    this.#module.write(reason);
    this.#calls.handle_closed(this.#id, link, status, this.#clock.now());
  }

  pollEvent(): ClientEvent | undefined {
    if (!this.#calls.poll_event(this.#id, this.#clock.now())) return undefined;
    const event = this.#module.event() as ClientEvent | (TradesResult & { overlap: [number, number] });
    if (!("overlap" in event)) return event;
    const { overlap, ...result } = event;
    delete result.reset;
    return { ...result, expired: overlap[1], kept: result.added.splice(0, overlap[0]) };
  }

  pollAction(): Action | undefined {
    if (!this.#calls.poll_action(this.#id)) return undefined;
    const output = this.#module.bytes();
    const [link, bytes] = [new DataView(output.buffer).getUint32(1, true), output.subarray(5)];
    if (output[0] === 0) return { kind: "connect", link, relay: decoder.decode(bytes) };
    return output[0] === 1 ? { kind: "send", link, bytes } : { kind: "close", link };
  }
}

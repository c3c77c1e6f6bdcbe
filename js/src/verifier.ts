/** The WebAssembly module behind ordinary arguments. `wasm/src/lib.rs` describes each call. */

import { FeedError, QueryError } from "./errors.js";
import type { ClientEvent, Column, Trade } from "./events.js";

type Flag = 0 | 1;

interface Exports {
  memory: WebAssembly.Memory;
  input(length: number): number;
  output(): number;
  output_length(): number;
  table(): number;
  table_length(): number;
  open(lowestSerial: number): Flag;
  epoch_ending(timeNs: bigint): number;
  subscribe(first: number, nowMs: number): Flag;
  unsubscribe(query: number, nowMs: number): void;
  handle_bytes(link: number, nowMs: number): void;
  handle_closed(link: number, nowMs: number): void;
  handle_timeout(nowMs: number): void;
  handle_clock_jump(nowMs: number): void;
  poll_event(nowMs: number): Flag;
  poll_action(): Flag;
  poll_timeout(): number;
  wants_bytes(): Flag;
  is_idle(): Flag;
  is_fresh(epoch: number, nowMs: number): Flag;
  lowest_serial(): number;
}

export type Action =
  | { kind: "connect"; link: number; relay: string }
  | { kind: "send"; link: number; bytes: Uint8Array<ArrayBuffer> }
  | { kind: "close"; link: number };

/** A query that a client answers. */
export interface Query {
  /** What its events have as `query`. A client counts from 0. */
  readonly id: number;
  readonly text: string;
  /** The selected columns in order, or none for `SELECT *`. */
  readonly columns: readonly Column[];
  /** The epochs between its results. */
  readonly step: number;
}

const SEED_BYTES = 32;
/** The numbers in each record of `wasm/src/trades.rs`. */
const RECORD_LENGTH = 8;
const encoder = new TextEncoder();
const decoder = new TextDecoder();

/** One subscriber, in an instance of its own that the garbage collector frees with it. */
export class Verifier {
  /** The calls that take and return only numbers need no wrapper. */
  readonly calls: Exports;
  readonly feedId: string;

  constructor(instance: WebAssembly.Instance, feed: string, relays: readonly string[], lowestSerial: number) {
    this.calls = instance.exports as unknown as Exports;
    const input = encoder.encode(`${" ".repeat(SEED_BYTES)}${relays.join(" ")}\n${feed}`);
    crypto.getRandomValues(input.subarray(0, SEED_BYTES));
    this.#write(input);
    if (!this.calls.open(lowestSerial)) throw new FeedError(`the feed file cannot be used: ${this.#text()}`);
    this.feedId = this.#text();
  }

  subscribe(text: string, first: number | undefined, nowMs: number): Query {
    this.#write(encoder.encode(text));
    if (!this.calls.subscribe(first ?? -1, nowMs)) throw new QueryError(this.#text());
    return { ...(JSON.parse(this.#text()) as Omit<Query, "text">), text };
  }

  handleBytes(link: number, bytes: Uint8Array, nowMs: number): void {
    this.#write(bytes);
    this.calls.handle_bytes(link, nowMs);
  }

  handleClosed(link: number, reason: string, nowMs: number): void {
    this.#write(encoder.encode(reason));
    this.calls.handle_closed(link, nowMs);
  }

  pollEvent(nowMs: number): ClientEvent | undefined {
    if (!this.calls.poll_event(nowMs)) return undefined;
    const event = JSON.parse(this.#text()) as ClientEvent;
    if ("added" in event) event.added = this.#trades(event.added);
    return event;
  }

  pollAction(): Action | undefined {
    if (!this.calls.poll_action()) return undefined;
    const output = this.#output().slice();
    const [link, bytes] = [new DataView(output.buffer).getUint32(1, true), output.subarray(5)];
    if (output[0] === 0) return { kind: "connect", link, relay: decoder.decode(bytes) };
    return output[0] === 1 ? { kind: "send", link, bytes } : { kind: "close", link };
  }

  #trades(texts: readonly unknown[]): Trade[] {
    const { calls } = this;
    const table = new Uint32Array(
      calls.memory.buffer,
      calls.table() >>> 0,
      calls.table_length() * RECORD_LENGTH,
    );
    const text = (at: number) => texts[table[at]!] as string;
    const trades: Trade[] = [];
    for (let at = 0; at < table.length; at += RECORD_LENGTH) {
      const trade: Trade = {
        seq: table[at]! + table[at + 1]! * 2 ** 32,
        time_ns: text(at + 2),
        symbol: text(at + 3),
        price: text(at + 4),
        qty: text(at + 5),
        side: text(at + 6) as Trade["side"],
      };
      if (table[at + 7]) trade.ref = text(at + 7);
      trades.push(trade);
    }
    return trades;
  }

  #write(bytes: Uint8Array): void {
    this.#view(this.calls.input(bytes.length), bytes.length).set(bytes);
  }

  #output(): Uint8Array {
    return this.#view(this.calls.output(), this.calls.output_length());
  }

  #text(): string {
    return decoder.decode(this.#output());
  }

  /** Good until the next call, which may move the memory. Addresses past 2 GiB arrive negative. */
  #view(address: number, length: number): Uint8Array {
    return new Uint8Array(this.calls.memory.buffer, address >>> 0, length);
  }
}

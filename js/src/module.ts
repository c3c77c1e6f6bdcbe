/** The WebAssembly module, which all clients share. `wasm/src/` describes each call. */

import { ERRORS } from "./errors.js";
import type { Trade } from "./events.js";
import { isA } from "./realms.js";
import { type Packed, unpack } from "./unpack.js";

type Flag = 0 | 1;

/** The content of `tickproof/tickproof.wasm`, for a host that compiles no WebAssembly at run time. */
export type Wasm = BufferSource | WebAssembly.Module;

interface Exports {
  memory: WebAssembly.Memory;
  input(length: number): number;
  output(): number;
  output_length(): number;
  table(): number;
  table_length(): number;
  is_sound(): Flag;
  over(): Flag;
  symbols(): Flag;
  start_check(): Flag;
  check(): Flag;
  poll_checked(): Flag;
  finish_check(): Flag;
  read_clock(monotonicMs: number, wallMs: number): number;
  open(client: number, nowMs: number, wallMs: number): Flag;
  close(client: number): void;
  subscribe(client: number, nowMs: number, wallMs: number): Flag;
  unsubscribe(client: number, query: number, nowMs: number): void;
  pause(client: number, query: number, nowMs: number): void;
  resume(client: number, query: number, nowMs: number): void;
  retry_now(client: number, nowMs: number): void;
  hold_key(client: number): Flag;
  poll_token(client: number): Flag;
  handle_token(client: number, hasFailed: Flag, nowMs: number): void;
  cursor(client: number): Flag;
  stats(client: number, nowMs: number): Flag;
  take_recording(client: number): Flag;
  handle_bytes(client: number, link: number, nowMs: number): void;
  handle_closed(client: number, link: number, status: number, nowMs: number): void;
  handle_timeout(client: number, nowMs: number): void;
  handle_clock_jump(client: number, nowMs: number): void;
  poll_event(client: number, nowMs: number): Flag;
  poll_action(client: number): Flag;
  poll_timeout(client: number): number;
  wants_bytes(client: number): Flag;
  is_idle(client: number): Flag;
  is_fresh(client: number, epoch: number, nowMs: number): Flag;
}

/** The numbers in each record of `wasm/src/trades.rs`. */
const RECORD_LENGTH = 9;
const encoder = new TextEncoder();
const decoder = new TextDecoder();

/** Held weakly, since only the garbage collector can give its memory back. */
let shared: WeakRef<Module> | undefined;
let loading: Promise<Module> | undefined;

/** Compiles a packed module when it is first needed. Being imported only then, it holds up no page's own code. */
export function compiler(
  load: () => Promise<{ default: Packed }>,
): (wasm?: Wasm) => Promise<WebAssembly.Module> {
  let compiled: WebAssembly.Module | undefined;
  return async (wasm) => {
    if (wasm)
      compiled = isA(wasm, "WebAssembly.Module") ? wasm : await WebAssembly.compile(wasm as BufferSource);
    return (compiled ??= await WebAssembly.compile(await unpack((await load()).default)));
  };
}

const compileSubscriber = /* @__PURE__ */ compiler(() => import("./packed/subscriber.js"));

export class Module {
  readonly calls: Exports;

  /** The instance in use, or else a new one. */
  static async load(wasm?: Wasm): Promise<Module> {
    const module = shared?.deref();
    if (module?.calls.is_sound()) return module;
    const share = (made: Module) => {
      shared = new WeakRef(made);
      return made;
    };
    return (loading ??= compileSubscriber(wasm)
      .then((compiled) => Module.instantiate(compiled))
      .then(share)
      .finally(() => (loading = undefined)));
  }

  /** An instance that no client shares, so that none ends if it runs out of memory. */
  static async instantiate(compiled: WebAssembly.Module): Promise<Module> {
    return new Module(await WebAssembly.instantiate(compiled));
  }

  private constructor(instance: WebAssembly.Instance) {
    this.calls = instance.exports as unknown as Exports;
  }

  write(input: Uint8Array | string): void {
    const bytes = typeof input === "string" ? encoder.encode(input) : input;
    this.#view(this.calls.input(bytes.length), bytes.length).set(bytes);
  }

  /** The last call's output, copied. */
  bytes(): Uint8Array<ArrayBuffer> {
    return this.#output().slice();
  }

  /** The last call's output, or the error that it holds if the call failed. */
  text(succeeded: Flag = 1): string {
    const text = decoder.decode(this.#output());
    if (succeeded) return text;
    const name = text.slice(0, text.indexOf(" "));
    throw new (ERRORS[name] ?? Error)(text.slice(name.length + 1));
  }

  /** The last call's output, which is an event. */
  event(): object {
    const event = JSON.parse(this.text()) as { added?: unknown[] };
    if (event.added) event.added = this.#trades(event.added);
    return event;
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
      if (table[at + 8]) trade.kind = text(at + 8);
      if (table[at + 7]) trade.ref = text(at + 7);
      trades.push(trade);
    }
    return trades;
  }

  #output(): Uint8Array {
    return this.#view(this.calls.output(), this.calls.output_length());
  }

  /** Good until the next call, which may move the memory. Addresses past 2 GiB arrive negative. */
  #view(address: number, length: number): Uint8Array {
    return new Uint8Array(this.calls.memory.buffer, address >>> 0, length);
  }
}

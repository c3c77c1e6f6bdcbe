/** What an application may ask for, and the checks that JavaScript's types do not make. */

import type { Cursor } from "./cursor.js";
import type { QueryEvent } from "./events.js";
import type { Wasm } from "./module.js";
import type { TokenKey, TokenSource } from "./tokens.js";
import { isA } from "./realms.js";

/**
 * A first result: by its epoch, or as the first whose window ends at or after a time. A time is a `Date`, RFC 3339
 * text, or nanoseconds as a `bigint` or as text. `"newest"` is the last result that has ended.
 */
export type From = number | Date | bigint | string;

export interface SubscribeOptions {
  /** Where results begin, if not at the present. */
  from?: From;
  /**
   * Takes the query's events in place of the iteration. An event counts as taken when this is called, and what it throws
   * is reported as uncaught.
   */
  onEvent?: (event: QueryEvent) => void;
}

export interface Options {
  /** Replaces the feed's list, and is tried in this order. Each is `host:port`, `tls://host:port` or a URL. */
  relays?: readonly string[];
  /** A relay, listed or not, to use whenever it serves on time. */
  prefer?: string;
  /** Where results begin, if not at the present. A cursor's place comes first. */
  from?: From;
  /** From `Client.cursor()`, or null before a first run. */
  cursor?: Cursor | null;
  /** Keeps the proofs, for `Client.takeRecording()`. */
  record?: boolean;
  /** Takes past results even while the exchange is down, although it may have given their history up. */
  unconfirmed?: boolean;
  /** For a closed feed. It is called at the start, and again before the last token expires. */
  token?: TokenSource;
  /** The key that those tokens name. By default the client makes one. */
  tokenKey?: TokenKey;
  /** Lets the iteration go on while there is no query. */
  keepOpen?: boolean;
  /** Closes the client. */
  signal?: AbortSignal;
  /** The content of `tickproof/tickproof.wasm`, for a host that compiles no WebAssembly at run time. */
  wasm?: Wasm;
}

export const OPTIONS = [
  "relays",
  "prefer",
  "from",
  "cursor",
  "record",
  "unconfirmed",
  "token",
  "tokenKey",
  "keepOpen",
  "signal",
  "wasm",
] as const;

/** An option that is misspelt would otherwise be ignored, and results would start somewhere else. */
export function checkOptions(options: unknown, known: readonly string[]): void {
  if (!isA(options, "Object")) {
    throw new TypeError("give the options as an object");
  }
  const unknown = Object.keys(options as object).find((name) => !known.includes(name));
  if (unknown !== undefined) {
    throw new TypeError(`there is no option ${JSON.stringify(unknown)}; there are ${known.join(", ")}`);
  }
}

/** As the verifier reads it. */
export function fromText(from: From | undefined): string | undefined {
  if (isA(from, "Date")) return (from as Date).toISOString();
  if (from === undefined) return undefined;
  if (["number", "bigint", "string"].includes(typeof from)) return String(from);
  throw new TypeError("results begin at an epoch or a time, such as a Date");
}

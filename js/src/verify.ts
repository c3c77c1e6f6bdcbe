/** The check of a recording. It has a module of its own, which a program that never calls it does not download. */

import type { Nanoseconds, Result, Rewritten, Skipped } from "./events.js";
import { compiler, Module, type Wasm } from "./module.js";
import { checkOptions } from "./options.js";
import { isA } from "./realms.js";

/** Small, since a few bytes of proof can yield many results, and those of one piece wait in the module. */
const PIECE_BYTES = 16 << 10;

const compileWhole = /* @__PURE__ */ compiler(() => import("./packed/whole.js"));

type Proven<R> = R extends Result ? Omit<R, "relay" | "bytes"> : never;

/** A result that a recording proves. Check that its `text` and times are those that you mean. */
export type Recorded = Proven<Result> & {
  text: string;
  start_ns: Nanoseconds;
  /** Set if the exchange had given up some of its history since the query's last result. */
  rewritten?: Rewritten;
  /** Set if a query with `LATEST ONLY` had passed over the results just before this one. */
  skipped?: Skipped;
};

/**
 * Checks a recording or a receipt with no network, and gives its results. Throws a `RecordingError` if it is
 * damaged, forged or cut short, has a gap, proves no result, or may be incomplete.
 * `lowestSerial` accepts signing keys that the feed's file has retired, and `acceptIncomplete` is as in `query`.
 * `acceptOtherZoneRules` accepts results at other times than this release's zone rules give.
 * It cannot tell whether a later recovery or rollback has given the results up. The command asks the feed.
 */
export async function verify(
  feed: string,
  recording: Uint8Array,
  options: {
    lowestSerial?: number;
    acceptIncomplete?: boolean;
    acceptOtherZoneRules?: boolean;
    wasm?: Wasm;
  } = {},
): Promise<Recorded[]> {
  checkOptions(options, ["lowestSerial", "acceptIncomplete", "acceptOtherZoneRules", "wasm"]);
  if (!isA(recording, "Uint8Array")) throw new TypeError("give the recording as a Uint8Array");
  const module = await Module.instantiate(await compileWhole(options.wasm));
  const results: Recorded[] = [];
  const { lowestSerial, acceptIncomplete, acceptOtherZoneRules } = options;
  module.write(
    JSON.stringify([feed, lowestSerial, acceptIncomplete ?? false, acceptOtherZoneRules ?? false]),
  );
  module.text(module.calls.start_check());
  for (let at = 0; at < recording.length; at += PIECE_BYTES) {
    module.write(recording.subarray(at, at + PIECE_BYTES));
    module.text(module.calls.check());
    while (module.calls.poll_checked()) results.push(module.event() as Recorded);
  }
  module.text(module.calls.finish_check());
  return results;
}

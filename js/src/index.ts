export { Client } from "./client.js";
export type { Cursor } from "./cursor.js";
export { CursorError, EndedError, FeedError, IncompleteError, QueryError, RecordingError } from "./errors.js";
export type * from "./events.js";
export {
  type Parts,
  query,
  queryParts,
  type QueryOptions,
  type Recorded,
  type Reply,
  symbols,
  type Time,
  verify,
} from "./once.js";
export type { From, Options } from "./options.js";
export type { Stats } from "./stats.js";
export { TradeWindow } from "./trade-window.js";
export type { Query } from "./verifier.js";

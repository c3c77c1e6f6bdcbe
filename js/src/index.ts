export { Client } from "./client.js";
export type { Cursor } from "./cursor.js";
export { CursorError, FeedError, QueryError } from "./errors.js";
export type * from "./events.js";
export type { From, Options } from "./options.js";
export type { Stats } from "./stats.js";
export { TradeWindow } from "./trade-window.js";
export type { Query } from "./verifier.js";

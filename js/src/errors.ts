/** A query is not valid. The message says what would be right, and points at the place in further lines. */
export class QueryError extends Error {
  override name = "QueryError";
}

/** The text is no usable feed file. */
export class FeedError extends Error {
  override name = "FeedError";
}

/** A cursor is damaged, or holds the place of another feed or other queries. */
export class CursorError extends Error {
  override name = "CursorError";
}

/** A query is not valid. The message says what would be right, and points at the place in further lines. */
export class QueryError extends Error {
  override name = "QueryError";
}

/** The text is no usable feed file. */
export class FeedError extends Error {
  override name = "FeedError";
}

/** A cursor is damaged, or holds the place of another feed or only of other queries. */
export class CursorError extends Error {
  override name = "CursorError";
}

/** The classes that the verifier names. */
export const ERRORS: Record<string, new (message: string) => Error> = {
  QueryError,
  FeedError,
  CursorError,
  RangeError,
  TypeError,
};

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

/** A recording does not prove its results. */
export class RecordingError extends Error {
  override name = "RecordingError";
}

/** No relay will serve a query. The message is partly in a relay's untrusted words. */
export class EndedError extends Error {
  override name = "EndedError";
}

/** A publisher was silent or lagging during a fixed interval, so its result may lack trades. */
export class IncompleteError extends Error {
  override name = "IncompleteError";
}

/** The classes that the verifier names. */
export const ERRORS: Record<string, new (message: string) => Error> = {
  QueryError,
  FeedError,
  CursorError,
  RecordingError,
  RangeError,
  TypeError,
};

import { CursorError } from "./errors.js";

export const CURSOR_VERSION = 1;

/** A client's place. As JSON it is the file of `tickproof watch --cursor`, so either resumes from the other. */
export interface Cursor {
  version: number;
  feed: string;
  /** Signing keys below this are retired, and stay so after a restart. */
  lowest_serial: number;
  /** `next_epoch` is null for a query that starts at the present and has had no result. */
  queries: { query: string; next_epoch: number | null }[];
}

/** Checks a cursor that was stored. One for other queries is refused, rather than lose their place. */
export function checkCursor(cursor: Cursor, queries: readonly string[]): void {
  const stored = cursor as Partial<Cursor> | null;
  if (stored?.version !== CURSOR_VERSION)
    throw new CursorError(`this is no cursor of version ${CURSOR_VERSION}`);
  const isPlace = (place: Cursor["queries"][number] | null) =>
    place !== null && (place.next_epoch === null || isCount(place.next_epoch));
  if (!isCount(stored.lowest_serial) || !Array.isArray(stored.queries) || !stored.queries.every(isPlace)) {
    throw new CursorError("the cursor is damaged");
  }
  const saved = JSON.stringify(stored.queries.map((place) => place.query));
  if (saved !== JSON.stringify(queries)) {
    throw new CursorError(`the cursor holds the place of other queries: ${saved}`);
  }
}

export function isCount(value: unknown): value is number {
  return Number.isSafeInteger(value) && (value as number) >= 0;
}

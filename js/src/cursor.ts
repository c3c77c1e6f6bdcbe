/** A client's place. As JSON it is the file of `tickproof watch --cursor`, so either resumes from the other. */
export interface Cursor {
  version: number;
  feed: string;
  /** Signing keys below this are retired, and stay so after a restart. */
  lowest_serial: number;
  /** The queries whose places it keeps: the client's own in the order of their ids, and then any others. */
  queries: ({ query: string } & Place)[];
}

/** How far one query has come. */
export interface Place {
  /** Null for a query that starts at the present, until its `started` event. */
  next_epoch: number | null;
  /** How many trades its last result listed, or null if it has had none. */
  size?: number | null;
  /** The epoch of its last result, or null if it has had none. */
  last_epoch?: number | null;
  /** Identifies the history that its last result came from. Keep it as it is. */
  mark?: number[] | null;
}

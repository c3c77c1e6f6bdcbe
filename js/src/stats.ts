/** How a client stands, and what it has done so far. */
export interface Stats {
  /** The relay in use. */
  relay: string | null;
  /** Relays that sent something false, and are not asked for `remaining_s` more seconds. */
  shunned: { relay: string; reason: string; remaining_s: number }[];
  /** For each query, the most seconds that its newest verified result can be old, by the signed bound. */
  queries: { query: number; age_s: number | null }[];
  bytes: number;
  results: number;
  /** Requests for what was lost or late. */
  repairs: number;
  /** Changes of relay. */
  moves: number;
}

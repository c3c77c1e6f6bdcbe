import type { Amended, Trade, TradesResult } from "./events.js";

/**
 * The whole result of one `SELECT *` query, oldest trade first. Applying a change costs only its size, unless it amends
 * the window.
 */
export class TradeWindow implements Iterable<Trade> {
  /**
   * Plain data, so that a framework can watch, copy or freeze the window. The `expired` trades at the front are dropped
   * once they are half of all.
   */
  private readonly held = { trades: [] as Trade[], expired: 0 };

  get size(): number {
    return this.held.trades.length - this.held.expired;
  }

  /** Takes each of the query's results in turn. Throws, and changes nothing, if the sizes show a gap. */
  apply(result: TradesResult): void {
    if (result.kept)
      return this.apply({
        ...result,
        reset: true,
        kept: undefined,
        added: [...result.kept, ...result.added],
      });
    const kept = result.reset ? 0 : this.size - result.expired;
    const amended = result.amended?.filter((it) => it.in_window) ?? [];
    const whole = amended.length
      ? amend(this.slice(this.size - kept).concat(result.added), amended)
      : undefined;
    if (kept < 0 || (whole?.length ?? kept + result.added.length) !== result.size) {
      throw new Error("this result does not follow the last that was applied");
    }
    if (whole) {
      [this.held.trades, this.held.expired] = [whole, 0];
      return;
    }
    this.held.expired = this.held.trades.length - kept;
    if (this.held.expired > kept) {
      this.held.trades = this.slice();
      this.held.expired = 0;
    }
    for (const trade of result.added) this.held.trades.push(trade);
  }

  /** Like an array's, so `slice(-20)` is the newest twenty. */
  slice(start = 0): Trade[] {
    return this.held.trades.slice(this.held.expired + (start < 0 ? Math.max(this.size + start, 0) : start));
  }

  [Symbol.iterator](): Iterator<Trade> {
    return this.slice().values();
  }
}

/** Trades in sequence order, in the versions that these amendments leave. */
function amend(trades: Trade[], amended: Amended[]): Trade[] {
  const newest = new Map(amended.map(({ was, now }) => [(was ?? now)?.seq, now]));
  const versions = [...newest.values()].filter((trade) => trade !== null);
  return [...trades.filter((trade) => !newest.has(trade.seq)), ...versions].sort((a, b) => a.seq - b.seq);
}

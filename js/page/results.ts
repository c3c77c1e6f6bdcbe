import { type Column, type Query, type Result, type Row, type Trade, TradeWindow } from "../dist/index.js";
import { toMs } from "./dom.js";
import { byRuns, type Work } from "./work.js";

/** How far back the chart of an aggregate goes. */
const HISTORY_MS = 60_000;
/** Past this many trades, the chart has only the lowest and highest of each run of them. */
const CHARTED_TRADES = 4000;
/** The results that "bytes a result" is the mean of. */
const MEAN_OF = 20;
/** The column that tells the parts of an interval apart. No query can give a column this name. */
export const PART_END = "part ends";

/** For drawing only, so a value may be rounded. */
export interface Point {
  ms: number;
  value: number | undefined;
}

/** What has been verified of one query. */
export class Results {
  readonly #window = new TradeWindow();
  #parts: Trade[][] = [];
  last: Result | undefined;
  /** Whether a result is overdue. */
  stale = false;
  ended = false;
  /** When the page last took a result. */
  takenAtMs = -Infinity;
  /** How often the exchange has given up what was shown. */
  rewrites = 0;
  count = 0;
  outOfStep = 0;
  firstBytes = 0;
  #laterBytes: number[] = [];
  #history: { ms: number; rows: Row[] }[] = [];

  constructor(readonly query: Query) {}

  get selectsTrades(): boolean {
    return this.query.columns.length === 0;
  }

  /** Whether it is over a fixed interval. */
  get isFixed(): boolean {
    return this.query.lastEpoch !== null;
  }

  /** Whether it gives a fixed interval part by part. All of them are kept and shown. */
  get hasParts(): boolean {
    return hasClause(this.query.text, /\bduring\b[^]*\bevery\b/i);
  }

  /** Whether it is over a fixed interval, and has had its last result. */
  get final(): boolean {
    return this.last?.epoch === this.query.lastEpoch;
  }

  get rows(): Row[] {
    return this.#history.at(-1)?.rows ?? [];
  }

  /** What the table lists: trades from the newest on, or rows, which say where their part ends if there are parts. */
  get listed(): (Row | Trade)[] {
    if (this.selectsTrades) return this.#allTrades().reverse();
    if (!this.hasParts) return this.rows;
    return this.#history.flatMap(({ ms, rows }) =>
      rows.map((row) => ({ ...row, [PART_END]: new Date(ms).toISOString() })),
    );
  }

  get meanBytes(): number {
    const bytes = this.#laterBytes;
    return bytes.length ? bytes.reduce((sum, each) => sum + each) / bytes.length : this.firstBytes;
  }

  add(result: Result, isCurrent: boolean): void {
    if (!this.last) this.firstBytes = result.bytes;
    else this.#laterBytes = [...this.#laterBytes, result.bytes].slice(-MEAN_OF);
    const gap = this.last ? result.epoch - this.last.epoch - this.query.step : 0;
    if (gap < 0 || (gap > 0 && !this.query.onChange)) this.outOfStep++;
    [this.last, this.stale] = [result, !isCurrent];
    this.takenAtMs = performance.now();
    this.count++;
    if ("added" in result) {
      this.#window.apply(result);
      if (this.hasParts) this.#parts.push(this.#window.slice());
      return;
    }
    const ms = toMs(result.end_ns);
    this.#history.push({ ms, rows: result.rows });
    while (!this.hasParts && (this.#history[1]?.ms ?? ms) < ms - HISTORY_MS) this.#history.shift();
  }

  /** Drops all that came from a history which the exchange has given up. */
  rewrite(): void {
    [this.last, this.#history, this.#parts] = [undefined, [], []];
    this.rewrites++;
  }

  #allTrades(): Trade[] {
    return this.hasParts ? this.#parts.flat() : this.#window.slice();
  }

  /** The symbol to chart until the user picks one. */
  defaultSymbol(): string | undefined {
    // The last part or result may be empty.
    const trades = this.#parts.findLast((part) => part.length) ?? this.#window;
    const rows = this.selectsTrades
      ? trades.slice(-1)
      : (this.#history.findLast((it) => it.rows.length)?.rows ?? []);
    return (rows.find((row) => row.symbol === "COPPER") ?? rows[0])?.symbol;
  }

  /** The prices of a symbol's trades over the whole window, or one column of its rows. */
  *points(symbol: string | undefined, column: Column): Work<Point[]> {
    if (this.selectsTrades) {
      const trades = yield* byRuns(this.#allTrades(), (run) => run.filter((it) => it.symbol === symbol));
      return (yield* outline(trades)).map((trade) => ({
        ms: toMs(trade.time_ns),
        value: Number(trade.price),
      }));
    }
    return this.#history.map(({ ms, rows }) => {
      const value = rows.find((row) => row.symbol === symbol)?.[column] ?? undefined;
      return { ms, value: value === undefined ? undefined : Number(value) };
    });
  }
}

/** Looks for keywords outside a query's quoted text. */
export const hasClause = (text: string, keywords: RegExp) => keywords.test(text.replace(/'[^']*'/g, ""));

function* outline(trades: Trade[]): Work<Trade[]> {
  if (trades.length <= CHARTED_TRADES) return trades;
  const extremes = (run: Trade[]): Trade[] => {
    const prices = run.map((trade) => Number(trade.price));
    return [Math.min(...prices), Math.max(...prices)].map((price) => run[prices.indexOf(price)]!);
  };
  return yield* byRuns(trades, extremes, Math.ceil((2 * trades.length) / CHARTED_TRADES));
}

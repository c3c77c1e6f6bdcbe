import { type Column, type Query, type Result, type Row, TradeWindow } from "../dist/index.js";
import { toMs } from "./dom.js";

/** How far back the chart goes. */
export const HISTORY_MS = 60_000;
/** The newest trades that the chart looks through, since a busy window holds millions. */
const CHARTED_TRADES = 20_000;
/** The results that "bytes a result" is the mean of. */
const MEAN_OF = 20;

/** For drawing only, so a value may be rounded. */
export interface Point {
  ms: number;
  value: number | undefined;
}

/** What has been verified of one query. */
export class Results {
  readonly trades = new TradeWindow();
  last: Result | undefined;
  /** Whether the verifier has said so since the last result. */
  stale = false;
  ended = false;
  count = 0;
  outOfStep = 0;
  firstBytes = 0;
  #laterBytes: number[] = [];
  #history: { ms: number; rows: Row[] }[] = [];

  constructor(readonly query: Query) {}

  get selectsTrades(): boolean {
    return this.query.columns.length === 0;
  }

  get rows(): Row[] {
    return this.#history.at(-1)?.rows ?? [];
  }

  get meanBytes(): number {
    const bytes = this.#laterBytes;
    return bytes.length ? bytes.reduce((sum, each) => sum + each) / bytes.length : this.firstBytes;
  }

  add(result: Result): void {
    if (!this.last) this.firstBytes = result.bytes;
    else this.#laterBytes = [...this.#laterBytes, result.bytes].slice(-MEAN_OF);
    if (this.last && result.epoch !== this.last.epoch + this.query.step) this.outOfStep++;
    [this.last, this.stale] = [result, !result.fresh];
    this.count++;
    if ("added" in result) return this.trades.apply(result);
    const ms = toMs(result.end_ns);
    this.#history.push({ ms, rows: result.rows });
    while ((this.#history[1]?.ms ?? ms) < ms - HISTORY_MS) this.#history.shift();
  }

  /** The symbol to chart until the user picks one. */
  defaultSymbol(): string | undefined {
    const rows = this.selectsTrades ? this.trades.slice(-1) : this.rows;
    return (rows.find((row) => row.symbol === "COPPER") ?? rows[0])?.symbol;
  }

  /** A symbol's trade prices, or one column of its rows. */
  points(symbol: string | undefined, column: Column): Point[] {
    if (this.selectsTrades) {
      const trades = this.trades.slice(-CHARTED_TRADES).filter((trade) => trade.symbol === symbol);
      return trades.map((trade) => ({ ms: toMs(trade.time_ns), value: Number(trade.price) }));
    }
    return this.#history.map(({ ms, rows }) => {
      const value = rows.find((row) => row.symbol === symbol)?.[column] ?? undefined;
      return { ms, value: value === undefined ? undefined : Number(value) };
    });
  }
}

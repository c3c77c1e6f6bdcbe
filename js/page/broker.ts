/** A broker's screen: a watchlist, one symbol's candles and the market's movers, each from one query. */

import { type Client, QueryError, type Row, type RowsResult } from "../dist/index.js";
import { type Candle, drawCandles } from "./chart.js";
import { alertWith, byId, fill, make, timeOfDay, toMs } from "./dom.js";
import { Incidents } from "./incidents.js";
import type { RelayPanel } from "./relays.js";

const CANDLE_MS = 5000;
const CANDLES = 36;
/** The demo's feed has the default epochs. */
const EPOCH_MS = 100;

const quoted = (symbol: string) => `'${symbol.replaceAll("'", "''")}'`;
const watchlist = (symbols: string[]) =>
  `SELECT symbol, last, (last - prev_close) / abs(prev_close) * 100 AS change,
   (last - open) / abs(open) * 100 AS since_open, volume FROM amended_trades
   WHERE symbol IN (${symbols.map(quoted).join(", ")}) GROUP BY symbol SINCE '09:30 America/New_York' EVERY 500ms`;
const prices = (symbol: string) =>
  `SELECT open, high, low, close FROM amended_trades WHERE symbol = ${quoted(symbol)}`;
const candle = (symbol: string) => `${prices(symbol)} SINCE EACH ${CANDLE_MS / 1000}s EVERY 500ms`;
const time = (ms: number) => quoted(new Date(ms).toISOString());
/** Where a result's candle starts. */
const startMs = ({ end_ns }: RowsResult) => (Math.ceil(toMs(end_ns) / CANDLE_MS) - 1) * CANDLE_MS;
/** The candles from that of `fromMs` to the one before a result's, with the amendments up to that result. */
const finished = (symbol: string, fromMs: number, result: RowsResult) =>
  `${prices(symbol)} DURING ${time(fromMs)} TO ${time(startMs(result))}
   EVERY ${CANDLE_MS / 1000}s AS OF ${time(toMs(result.end_ns))}`;
const MOVERS = `SELECT symbol, close, (close - open) / abs(open) * 100 AS change FROM amended_trades GROUP BY symbol
   HAVING count >= 5 ORDER BY abs(change) DESC LIMIT 8 WINDOW 5m EVERY 1s`;

/** One card, and the query that fills it. */
class Card {
  id: number | undefined;
  last: RowsResult | undefined;
  /** Whether its query has been called stale. */
  stale = false;

  constructor(
    private readonly client: Client,
    readonly name: string,
  ) {}

  /** Throws a `QueryError` before anything changes. */
  ask(text?: string, from?: number): void {
    const id = text === undefined ? undefined : this.client.subscribe(text, from).id;
    if (this.id !== undefined) this.client.unsubscribe(this.id);
    [this.id, this.last, this.stale] = [id, undefined, false];
    fill(byId(`${this.name}-query`), text ?? "");
  }

  drawAge(): void {
    const old = this.last && !this.client.isFresh(this.last) ? this.last : undefined;
    const none = this.stale && !this.last ? "Stale: no result yet" : "";
    alertWith(`${this.name}-age`, old ? `Stale: as of ${timeOfDay(toMs(old.end_ns))}` : none);
    byId(this.name).closest("section")!.classList.toggle("stale", !!old);
  }
}

export class Broker {
  readonly #incidents = new Incidents((address) => this.panel.name(address));
  readonly #cards: Record<"watchlist" | "candles" | "movers", Card>;
  #watched = ["COPPER", "GOLD", "SILVER", "CRUDE", "WHEAT", "ZINC"];
  #chosen = "COPPER";
  #candles: Candle[] = [];
  /** The query that redraws the finished candles after an amendment. */
  #restating: number | undefined;

  constructor(
    private readonly client: Client,
    private readonly panel: RelayPanel,
  ) {
    const card = (name: string) => new Card(client, name);
    this.#cards = { watchlist: card("watchlist"), candles: card("candles"), movers: card("movers") };
    this.#watch(this.#watched);
    this.#cards.movers.ask(MOVERS);
    byId("watch").onsubmit = (event) => {
      event.preventDefault();
      const input = byId<HTMLInputElement>("symbol");
      if (this.#watch([...new Set([...this.#watched, input.value])])) input.value = "";
    };
    byId("broker").onclick = ({ target, detail }) => {
      const symbol = (target as Element).closest("tr")?.dataset.symbol;
      // The second click of two would hit the row that has moved up.
      if (symbol === undefined || detail > 1) return;
      if ((target as Element).matches(".remove")) this.#watch(this.#watched.filter((it) => it !== symbol));
      else this.#choose(symbol);
    };
  }

  async listen(): Promise<void> {
    const { candles } = this.#cards;
    for await (const event of this.client) {
      const card = Object.values(this.#cards).find(({ id }) => "query" in event && id === event.query);
      if (event.event !== "result") {
        this.#incidents.add(event, toMs(candles.last?.end_ns ?? "0"));
        if (event.event === "stale" && card) card.stale = true;
        if (event.event === "never_traded" && card === this.#cards.watchlist)
          alertWith(
            "symbol-error",
            `Never traded: ${event.symbols.map(quoted).join(", ")}. Case and spaces matter.`,
          );
        if (event.event === "rewritten" && card) card.last = undefined;
        if (event.event === "rewritten" && card === candles) this.#choose(this.#chosen);
      } else if (event.query === this.#restating && "rows" in event) {
        this.#addCandle(event);
      } else if (card && "rows" in event) {
        card.last = event;
        if (card === candles) this.#addCandle(event);
        if (card === candles && event.restated?.length) this.#restate(event);
        // A result tells where the present is, so that the candles can start before it.
        if (candles.id === undefined)
          candles.ask(candle(this.#chosen), Math.max(event.epoch - (CANDLES * CANDLE_MS) / EPOCH_MS, 0));
      }
    }
  }

  draw(): void {
    const { watchlist, candles, movers } = this.#cards;
    const rows = this.#watched.map(
      (symbol) => watchlist.last?.rows.find((row) => row.symbol === symbol) ?? { symbol },
    );
    this.#drawRows("watchlist", rows, (row) => [
      [row.last],
      percent(row.change ?? row.since_open),
      [row.volume],
      ["×", "remove"],
    ]);
    this.#drawRows("movers", movers.last?.rows ?? [], (row) => [[row.close], percent(row.change)]);
    fill(byId("candles-title"), this.#chosen);
    const forming = Object.entries(candles.last?.rows[0] ?? {});
    fill(byId("forming"), forming.map(([name, price]) => `${name} ${price ?? "–"}`).join(" · "));
    const endMs = toMs(candles.last?.start_ns ?? "0") + CANDLE_MS;
    drawCandles(byId("candles"), this.#candles, CANDLE_MS, {
      marks: [],
      endMs,
      spanMs: CANDLES * CANDLE_MS,
    });

    const [{ relay, shunned }, cards] = [this.client.stats(), Object.values(this.#cards)];
    const isServed = cards.some(({ last }) => last && this.client.isFresh(last));
    this.panel.draw(isServed && relay && !this.panel.isDead(relay) ? relay : undefined, shunned);
    cards.forEach((card) => card.drawAge());
  }

  /** Returns whether they can be symbols. */
  #watch(symbols: string[]): boolean {
    try {
      this.#cards.watchlist.ask(symbols.length ? watchlist(symbols) : undefined);
    } catch (error) {
      if (!(error instanceof QueryError)) throw error;
      alertWith("symbol-error", error.message.split("\n")[0]);
      return false;
    }
    this.#watched = symbols;
    alertWith("symbol-error");
    return true;
  }

  #choose(symbol: string): void {
    [this.#chosen, this.#candles] = [symbol, []];
    this.#cards.candles.ask();
    this.#restate();
  }

  #restate(result?: RowsResult): void {
    if (this.#restating !== undefined) this.client.unsubscribe(this.#restating);
    const fromMs = Math.min(...this.#candles.map(({ ms }) => ms));
    const text = result && fromMs < startMs(result) ? finished(this.#chosen, fromMs, result) : undefined;
    this.#restating = text === undefined ? undefined : this.client.subscribe(text).id;
  }

  /** A result replaces the candle that has its start. */
  #addCandle(result: RowsResult): void {
    const [ms, row] = [startMs(result), result.rows[0]];
    this.#candles = this.#candles.filter((it) => it.ms !== ms && it.ms > ms - CANDLES * CANDLE_MS);
    if (!row?.open) return;
    this.#candles.push({
      ms,
      open: Number(row.open),
      high: Number(row.high),
      low: Number(row.low),
      close: Number(row.close),
    });
  }

  /** Lines are reused, so that a redraw loses no click or focus. `cells` gives those after the symbol. */
  #drawRows(id: string, rows: Row[], cells: (row: Row) => Cell[]): void {
    const body = byId<HTMLTableElement>(id).tBodies[0]!;
    while (body.rows.length > rows.length) body.deleteRow(-1);
    rows.forEach((row, index) => {
      const line = body.rows[index] ?? body.insertRow();
      for (const [at, [text, tone = ""]] of [[row.symbol] as Cell, ...cells(row)].entries()) {
        const tag = at === 0 || tone === "remove" ? "button" : "span";
        const cell = line.cells[at] ?? line.appendChild(make("td", at ? "" : "text", make(tag, "")));
        fill(cell.firstChild as HTMLElement, String(text ?? "–"), tone);
        if (tone === "remove") cell.firstElementChild!.ariaLabel = `Remove ${row.symbol}`;
      }
      line.dataset.symbol = row.symbol;
      line.classList.toggle("chosen", row.symbol === this.#chosen);
    });
  }
}

type Cell = [value: Row[string], className?: string];

function percent(value: Row[string]): Cell {
  if (value === null || value === undefined) return [value];
  const change = Number(value);
  return [`${change > 0 ? "+" : ""}${change.toFixed(2)}%`, change > 0 ? "good" : change < 0 ? "bad" : ""];
}

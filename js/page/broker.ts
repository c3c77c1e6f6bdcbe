/** A broker's screen: a watchlist, the market's movers, and one symbol's candles and tape. Each shows one store. */

import {
  QueryError,
  type Row,
  type RowsResult,
  type State,
  type Store,
  Stores,
  type Trade,
} from "../dist/index.js";
import { type Candle, drawCandles } from "./chart.js";
import { alertWith, byId, fill, make, timeOfDay, toMs } from "./dom.js";
import { Incidents } from "./incidents.js";
import type { RelayPanel } from "./relays.js";

const CANDLE_MS = 5000;
const CANDLES = 36;
const FIRST_WATCHED = ["COPPER", "GOLD", "SILVER", "CRUDE", "WHEAT", "ZINC"];

/** What follows `SINCE` in the watchlist's query. Its day begins then. */
const session = () => new URLSearchParams(location.search).get("session") ?? "'09:30 America/New_York'";
const quoted = (symbol: string) => `'${symbol.replaceAll("'", "''")}'`;
const watchlist = (symbols: string[]) =>
  `SELECT symbol, last, prev_close, (last - prev_close) / abs(prev_close) * 100 AS change,
   (last - open) / abs(open) * 100 AS since_open, volume FROM amended_trades
   WHERE symbol IN (${symbols.map(quoted).join(", ")}) GROUP BY symbol SINCE ${session()} EVERY 500ms LATEST ONLY`;
const candles = (symbol: string) =>
  `SELECT open, high, low, close FROM amended_trades WHERE symbol = ${quoted(symbol)}
   SINCE EACH ${CANDLE_MS / 1000}s EVERY 500ms LAST ${CANDLES} BARS`;
/** Odd lots and blocks are listed, although they set no price. */
const tape = (symbol: string) =>
  `SELECT * FROM amended_trades WHERE symbol = ${quoted(symbol)} AND kind IN ('regular', 'odd', 'block')
   WINDOW 1h EVERY 500ms LAST 20 TRADES LATEST ONLY`;
const MOVERS = `SELECT symbol, close, (close - open) / abs(open) * 100 AS change FROM amended_trades GROUP BY symbol
   HAVING count >= 5 ORDER BY abs(change) DESC LIMIT 8 WINDOW 5m EVERY 1s LATEST ONLY`;

/** One card, and the store that fills it. */
class Card {
  #store: Store | undefined;
  #leave: (() => void) | undefined;
  /** The last query's state, which stands in until the present one has a result. */
  #standIn: State | undefined;

  constructor(
    private readonly stores: Stores,
    readonly name: string,
  ) {}

  get state(): State | undefined {
    return this.#standIn ?? this.#store?.get();
  }

  ask(text: string | undefined, { keep = false } = {}): void {
    const leave = this.#leave;
    this.#standIn = keep && text && this.state?.result ? this.state : undefined;
    this.#store = text === undefined ? undefined : this.stores.of(text);
    this.#leave = this.#store?.subscribe(({ result }) => result && this.forget());
    leave?.();
    fill(byId(`${this.name}-query`), text ?? "");
  }

  forget(): void {
    this.#standIn = undefined;
  }

  /** Returns whether what it shows is fresh. */
  drawAge(): boolean {
    const [{ status, error }, result] = [this.#store?.get() ?? ({} as Partial<State>), this.state?.result];
    const isFresh = !!result && !!this.stores.client?.isFresh(result);
    const asOf = result ? `as of ${timeOfDay(toMs(result.end_ns))}` : "no result yet";
    const isOld = result ? !isFresh : status === "stale";
    alertWith(`${this.name}-age`, error?.message.split("\n")[0] ?? (isOld ? `Stale: ${asOf}` : ""));
    byId(this.name).closest("section")!.classList.toggle("stale", isOld);
    return isFresh;
  }
}

export class Broker {
  readonly #incidents = new Incidents((address) => this.panel.name(address));
  readonly #stores: Stores;
  readonly #cards: Record<"watchlist" | "candles" | "tape" | "movers", Card>;
  #watched = JSON.parse(sessionStorage.getItem("watched") ?? JSON.stringify(FIRST_WATCHED)) as string[];
  #chosen = sessionStorage.getItem("chosen") ?? "COPPER";
  #symbolError = "";

  constructor(
    feed: string,
    private readonly panel: RelayPanel,
  ) {
    this.#stores = new Stores(feed, {
      relays: panel.addresses,
      onNotice: (event) => {
        if (event.event === "rewritten") this.#cards.watchlist.forget();
        this.#incidents.add(event, 0);
      },
    });
    const card = (name: string) => new Card(this.#stores, name);
    this.#cards = {
      watchlist: card("watchlist"),
      candles: card("candles"),
      tape: card("tape"),
      movers: card("movers"),
    };
    this.#watch(this.#watched);
    this.#choose(this.#chosen);
    this.#cards.movers.ask(MOVERS);
    document.addEventListener("visibilitychange", () => this.#stores[document.hidden ? "pause" : "resume"]());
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

  draw(): void {
    const { watchlist, candles, tape, movers } = this.#cards;
    const { rows = [], neverTraded = [] } = watchlist.state ?? {};
    const watched = this.#watched.map((symbol) => rows.find((row) => row.symbol === symbol) ?? { symbol });
    this.#drawRows("watchlist", watched, (row) => [
      [row.last],
      [row.prev_close],
      percent(row.change ?? row.since_open),
      [row.volume],
      ["×", "remove"],
    ]);
    const unknown = neverTraded.filter((symbol) => watched.some((row) => row.symbol === symbol && !row.last));
    const advice = unknown.length
      ? `Never traded: ${unknown.map(quoted).join(", ")}. Case and spaces matter.`
      : "";
    alertWith("symbol-error", this.#symbolError || advice);
    this.#drawRows("movers", movers.state?.rows ?? [], (row) => [[row.close], percent(row.change)]);
    drawTape(tape.state?.trades ?? []);

    fill(byId("candles-title"), this.#chosen);
    const forming = Object.entries(candles.state?.rows[0] ?? {});
    fill(byId("forming"), forming.map(([name, price]) => `${name} ${price ?? "–"}`).join(" · "));
    drawCandles(byId("candles"), candles.state?.bars.flatMap(toCandle) ?? [], CANDLE_MS, {
      marks: [],
      endMs: toMs(candles.state?.result?.start_ns ?? "0") + CANDLE_MS,
      spanMs: CANDLES * CANDLE_MS,
    });

    const cards = Object.values(this.#cards);
    const isServed = cards.map((card) => card.drawAge()).includes(true);
    const isCutOff = !isServed && cards.some((card) => card.state?.status !== "waiting" && card.state);
    alertWith(
      "outage",
      isCutOff ? "No relay has a recent result for this page. It tries one every second or two." : "",
    );
    const { relay, shunned = [] } = this.#stores.client?.stats() ?? {};
    this.panel.draw(isServed && relay && !this.panel.isDead(relay) ? relay : undefined, shunned);
  }

  /** Returns whether they can be symbols. */
  #watch(symbols: string[]): boolean {
    const text = symbols.length ? watchlist(symbols) : undefined;
    this.#symbolError = (text && this.#faultOf(text)) ?? "";
    if (this.#symbolError) return false;
    this.#cards.watchlist.ask(text, { keep: true });
    sessionStorage.setItem("watched", JSON.stringify((this.#watched = symbols)));
    return true;
  }

  /** A store would tell of it only after the last query had been given up. */
  #faultOf(text: string): string | undefined {
    const { client } = this.#stores;
    try {
      client?.unsubscribe(client.subscribe(text).id);
    } catch (error) {
      if (!(error instanceof QueryError)) throw error;
      return error.message.split("\n")[0];
    }
  }

  #choose(symbol: string): void {
    sessionStorage.setItem("chosen", (this.#chosen = symbol));
    this.#cards.candles.ask(candles(symbol));
    this.#cards.tape.ask(tape(symbol));
  }

  /** `cells` gives those after the symbol. */
  #drawRows(id: string, rows: readonly Row[], cells: (row: Row) => Cell[]): void {
    const lines = drawTable(
      id,
      rows.map((row) => [[row.symbol, "symbol"], ...cells(row)]),
    );
    rows.forEach(({ symbol }, index) => {
      const line = lines[index]!;
      line.querySelector(".remove")?.setAttribute("aria-label", `Remove ${symbol}`);
      line.dataset.symbol = line.cells[0]!.title = symbol ?? "";
      line.classList.toggle("chosen", symbol === this.#chosen);
    });
  }
}

type Cell = [value: Row[string], className?: string];

/** Lines are reused, so that a redraw loses no click or focus. */
function drawTable(id: string, rows: Cell[][]): HTMLCollectionOf<HTMLTableRowElement> {
  const body = byId<HTMLTableElement>(id).tBodies[0]!;
  while (body.rows.length > rows.length) body.deleteRow(-1);
  rows.forEach((cells, index) => {
    const line = body.rows[index] ?? body.insertRow();
    cells.forEach(([text, className = ""], at) => {
      const tag = className === "symbol" || className === "remove" ? "button" : "span";
      const cell = line.cells[at] ?? line.appendChild(make("td", at ? "" : "text", make(tag, "")));
      fill(cell.firstChild as HTMLElement, String(text ?? "–"), className);
    });
  });
  return body.rows;
}

function drawTape(trades: readonly Trade[]): void {
  const cells = ({ time_ns, price, qty, side, kind }: Trade): Cell[] => [
    [timeOfDay(toMs(time_ns))],
    [price, side === "buy" ? "good" : side === "sell" ? "bad" : ""],
    [qty],
    [kind ?? ""],
  ];
  drawTable("tape", trades.map(cells).reverse());
}

function toCandle({ start_ns = "0", rows: [row] }: RowsResult): Candle[] {
  if (!row?.open) return [];
  const { open, high, low, close } = row;
  return [
    { ms: toMs(start_ns), open: Number(open), high: Number(high), low: Number(low), close: Number(close) },
  ];
}

function percent(value: Row[string]): Cell {
  if (value === null || value === undefined) return [value];
  const change = Number(value);
  return [`${change > 0 ? "+" : ""}${change.toFixed(2)}%`, change > 0 ? "good" : change < 0 ? "bad" : ""];
}

/** The page of `tickproof demo`: one query at a time, or else a broker's screen. */

import { Client, type Query, QueryError, type Result } from "../dist/index.js";
import { Broker } from "./broker.js";
import { drawChart } from "./chart.js";
import { alertWith, byId, count, fill, make, toMs } from "./dom.js";
import { Incidents } from "./incidents.js";
import { Paced } from "./paced.js";
import { fetchFeed, RelayPanel } from "./relays.js";
import { hasClause, type Point, Results } from "./results.js";
import { Table } from "./table.js";

const EXAMPLES = {
  "Live prices":
    "SELECT symbol, vwap, high, low, volume, count FROM amended_trades GROUP BY symbol WINDOW 2s",
  "Copper above 9,100": "SELECT * FROM amended_trades WHERE symbol = 'COPPER' AND price > 9100 WINDOW 5m",
  "VWAP per symbol": "SELECT symbol, vwap FROM amended_trades GROUP BY symbol WINDOW 60s EVERY 1s",
  "Large buys": "SELECT count, volume FROM amended_trades WHERE side = 'buy' AND qty >= 100 WINDOW 10s",
  Today:
    "SELECT symbol, last, prev_close, high, low, volume FROM amended_trades WHERE symbol IN ('COPPER', 'GOLD', 'SILVER', 'ZINC') GROUP BY symbol SINCE '09:30 America/New_York' EVERY 1s",
  "Forming candle":
    "SELECT close, open, high, low, volume FROM amended_trades WHERE symbol = 'COPPER' SINCE EACH 1m",
  "Top ten":
    "SELECT symbol, (close - open) / open * 100 AS change FROM amended_trades GROUP BY symbol ORDER BY change DESC LIMIT 10 WINDOW 1m EVERY 1s",
  "Starting with CO":
    "SELECT symbol, last, turnover FROM amended_trades WHERE symbol LIKE 'CO%' GROUP BY symbol WINDOW 10s",
};
/** A client learns of a rewrite only from a later result, so this runs beside an interval, which has none. */
const LOOKOUT = "SELECT count FROM trades WINDOW 1s EVERY 1s";
const FRAME_MS = 100;
const FRESH_S = 2;
/** A relay whose results come within this time of each other is in use, however old they are. */
const BACKLOG_MS = 1000;

class App {
  readonly #incidents = new Incidents((address) => this.panel.name(address));
  readonly #table = new Table((symbol) => (this.#symbol = symbol));
  readonly #points = new Paced<Point>();
  #results: Results | undefined;
  #symbol: string | undefined;
  #lookout: number | undefined;

  constructor(
    private readonly client: Client,
    private readonly panel: RelayPanel,
  ) {}

  /** Returns whether the query is valid. The last one ends either way, since its values would stand under this text. */
  ask(text: string): boolean {
    byId<HTMLInputElement>("query").value = text;
    let results: Results | undefined;
    try {
      results = new Results(this.#subscribe(text));
      alertWith("query-error");
    } catch (error) {
      if (!(error instanceof QueryError)) throw error;
      showError(error.message);
    }
    if (this.#results) this.client.unsubscribe(this.#results.query.id);
    if (this.#lookout !== undefined) this.client.unsubscribe(this.#lookout);
    this.#lookout = results?.isFixed ? this.client.subscribe(LOOKOUT).id : undefined;
    [this.#results, this.#symbol] = [results, undefined];
    const columns = results?.query.columns.filter((column) => column !== "symbol" && column !== "kind") ?? [];
    byId("column").replaceChildren(...columns.map((column) => make("option", "", column)));
    byId("column").hidden = columns.length < 2;
    this.#table.reset(results);
    this.draw();
    return results !== undefined;
  }

  draw(): void {
    const results = this.#results;
    const [chart, table] = [this.#drawChart(results), results && this.#table.draw(results, this.#symbol)];
    // Judged last, since drawing a large window takes time.
    const stats = this.client.stats();
    const running = stats.queries.find(({ query }) => query === results?.query.id);
    const isDelivering = results && (!results.stale || performance.now() < results.takenAtMs + BACKLOG_MS);
    const isServed = running && isDelivering && stats.relay && !this.panel.isDead(stats.relay);
    const used = isServed ? (stats.relay ?? undefined) : undefined;
    this.panel.draw(used, stats.shunned);
    this.#drawAge("chart-age", chart, running?.age_s);
    this.#drawAge("table-age", table, running?.age_s);
    this.#drawFreshness(
      results,
      chart && table && (chart.epoch < table.epoch ? chart : table),
      running?.age_s,
    );
    this.#drawTiles(results, used);
  }

  /** Returns the result that the chart now shows. */
  #drawChart(results: Results | undefined): Result | undefined {
    const dots = results?.selectsTrades ?? false;
    const column = byId<HTMLSelectElement>("column").value;
    const symbol = (this.#symbol ??= results?.defaultSymbol());
    const { value: points, from } = this.#points.get(
      [results, results?.rewrites, symbol, column],
      results?.last,
      () => results!.points(symbol, column),
    );
    fill(byId("chart-title"), results ? `${symbol ?? ""} ${dots ? "trades" : column}` : "Chart");
    const groups = results?.rows.length ?? 0;
    const others = groups > 1 ? `one of ${count(groups)} groups; pick another below` : "";
    fill(byId("chart-note"), dots ? "this symbol, over the whole window" : others);
    drawChart(byId("chart"), { points, dots, marks: this.#incidents.marks, endMs: endMs(from) });
    return from;
  }

  /** Groups that do not select their symbol could not be told apart, so it is added, under its own name. */
  #subscribe(text: string): Query {
    const query = this.client.subscribe(text);
    const isGrouped = hasClause(text, /\bgroup\s+by\s+(kind\s*,\s*)?symbol\b/i);
    if (!isGrouped || query.columns.includes("symbol")) return query;
    this.client.unsubscribe(query.id);
    const [renaming, name] = /\bsymbol\s+as\s+(\w+)/i.exec(text) ?? [];
    if (!renaming || !hasClause(text, new RegExp(renaming)))
      return this.client.subscribe(text.replace(/select\b/i, "$& symbol,"));
    const ordered = new RegExp(String.raw`(?<=\border\s+by\b[^']*)\b${name}\b`, "gi");
    return this.client.subscribe(text.replace(renaming, "symbol").replace(ordered, "symbol"));
  }

  async listen(): Promise<void> {
    for await (const event of this.client) {
      if (this.#lookout !== undefined && "query" in event && event.query === this.#lookout) continue;
      const results = this.#results;
      if (event.event === "result") {
        results?.add(event, this.client.isCurrent(event));
        continue;
      }
      if (results) {
        results.stale ||= event.event === "stale";
        if (event.event === "unchanged") results.stale = !this.client.isCurrent(event);
        results.ended ||= event.event === "ended";
      }
      this.#incidents.add(event, endMs(results?.last));
      // The remaining parts alone would pass for the whole interval.
      if (event.event === "rewritten" && results?.isFixed) this.ask(results.query.text);
      else if (event.event === "rewritten") results?.rewrite();
    }
  }

  /** `bound` is the signed one on the newest verified result's age. The clock also counts those still to be taken. */
  #drawAge(id: string, shown: Result | undefined, bound: number | null | undefined): void {
    const { last, stale, ended, final } = this.#results ?? {};
    const isOld =
      !!shown && !final && (!!stale || !!ended || (shown !== last && !this.client.isFresh(shown)));
    // With ON CHANGE, the last result may be far older than its last proof.
    const byClock = this.#results?.query.onChange && bound ? 0 : (Date.now() - endMs(last)) / 1000;
    const seconds = Math.max(bound ?? 0, byClock) + (endMs(last) - endMs(shown)) / 1000;
    alertWith(id, isOld ? `Stale: ${count(seconds)} s old` : "");
    byId(id).closest("section")!.classList.toggle("stale", isOld);
  }

  /** `shown` is the oldest result on the page, and `bound` the most that the newest proof's age can be. */
  #drawFreshness(results: Results | undefined, shown: Result | undefined, bound?: number | null): void {
    const say = (value: string, note: string, tone?: string) => tile("freshness", value, note, tone);
    if (!results) say("–", "no query is running");
    else if (results.ended) say("Ended", "no relay serves this query", "bad");
    else if (!results.last) say("Waiting", "for the first result");
    else if (!shown || (results.final && shown !== results.last)) say("Working", "on a large window");
    else if (results.final) say("Final", "exact, over a fixed interval", "good");
    else if (results.stale) say("Stale", `exact, as of epoch ${count(shown.epoch)}`, "warn");
    else if (results.hasParts) say("Unfinished", `parts so far: ${count(results.count)}`);
    else if (this.client.isFresh(shown)) say("Fresh", "proven under 2 s old", "good");
    else if (results.query.onChange && shown === results.last && (bound ?? Infinity) <= FRESH_S)
      say("Fresh", "proven unchanged", "good");
    else say("Over 2 s old", `exact, as of epoch ${count(shown.epoch)}`);
  }

  #drawTiles(results: Results | undefined, used: string | undefined): void {
    const { lies, failovers } = this.#incidents;
    const isOver = !results || results.final || results.ended;
    tile(
      "relay",
      used ? this.panel.name(used) : "None",
      used ?? (isOver ? "none is needed" : "looking for one"),
    );
    if (results?.last) tile("bytes", count(results.meanBytes), `the first took ${count(results.firstBytes)}`);
    else tile("bytes", "–", "");
    tile("results", count(results?.count ?? 0), `${results?.outOfStep ?? 0} skipped or repeated`);
    tile("lies", count(lies), `${count(failovers)} failover${failovers === 1 ? "" : "s"}`, lies ? "bad" : "");
  }
}

const endMs = (result: Result | undefined) => toMs(result?.end_ns ?? "0");

function tile(id: string, value: string, note: string, tone = ""): void {
  fill(byId(id), value, tone);
  fill(byId(`${id}-note`), note);
}

/** A line of carets points at nothing once the text wraps, so the place that it points at is marked. */
function showError(message: string): void {
  alertWith("query-error", message);
  const [, cause, line, indent, carets] = /^([^]*\n)(.*)\n( *)(\^+)$/.exec(message) ?? [];
  if (cause === undefined || line === undefined || indent === undefined || carets === undefined) return;
  const part = (from: number, to?: number) => [...line].slice(from, to).join("");
  const [from, to] = [indent.length, indent.length + carets.length];
  byId("query-error").replaceChildren(
    cause,
    part(0, from),
    make("mark", "", part(from, to) || " "),
    part(to),
  );
}

function fail(error: unknown): void {
  alertWith("problem", `The page has stopped: ${String(error)}`);
}

async function main(): Promise<void> {
  const view = new URLSearchParams(location.search).get("view") === "broker" ? "broker" : "query";
  for (const part of document.querySelectorAll<HTMLElement>("[data-view]"))
    part.hidden = part.dataset.view !== view;
  byId(`${view}-link`).ariaCurrent = "page";
  const panel = new RelayPanel();
  const feed = await fetchFeed();
  await panel.start(feed);
  const open = () => Client.open(feed, [], { relays: panel.addresses, keepOpen: true });
  const app = view === "broker" ? new Broker(feed, panel) : startQueries(new App(await open(), panel));
  setInterval(() => document.hidden || app.draw(), FRAME_MS);
  // Before the first paint of a tab that comes back, which would still say what was true when it was hidden.
  document.onvisibilitychange = () => app.draw();
  if (app instanceof App) await app.listen();
}

function startQueries(app: App): App {
  const inAddress = () => new URLSearchParams(location.search).get("q") ?? EXAMPLES["Live prices"];
  const ask = (query: string) => {
    if (app.ask(query) && query !== inAddress())
      history.pushState(null, "", `?q=${encodeURIComponent(query)}`);
  };
  app.ask(inAddress());
  onpopstate = () => app.ask(inAddress());

  byId("ask").onsubmit = (event) => {
    event.preventDefault();
    ask(byId<HTMLInputElement>("query").value);
  };
  for (const [label, query] of Object.entries(EXAMPLES)) {
    const onclick = () => ask(query);
    byId("examples").append(Object.assign(make("button", "", label), { type: "button", onclick }));
  }
  return app;
}

main().catch(fail);

/** The page of `tickproof demo`: one client, one query at a time. */

import { Client, type Column, type Query, QueryError } from "../dist/index.js";
import { drawChart } from "./chart.js";
import { alertWith, byId, count, fill, make, toMs } from "./dom.js";
import { Incidents } from "./incidents.js";
import { Paced } from "./paced.js";
import { RelayPanel } from "./relays.js";
import { type Point, Results } from "./results.js";
import { Table } from "./table.js";

const EXAMPLES = {
  "Live prices": "SELECT symbol, vwap, high, low, volume, count FROM trades GROUP BY symbol WINDOW 2s",
  "Copper above 9,100": "SELECT * FROM trades WHERE symbol = 'COPPER' AND price > 9100 WINDOW 5m",
  "VWAP per symbol": "SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 60s EVERY 1s",
  "Large buys": "SELECT count, volume FROM trades WHERE side = 'buy' AND qty >= 100 WINDOW 10s",
};
const FRAME_MS = 100;

class App {
  readonly #incidents = new Incidents((address) => this.panel.name(address));
  readonly #table = new Table((symbol) => (this.#symbol = symbol));
  readonly #points = new Paced<Point[]>();
  #results: Results | undefined;
  #symbol: string | undefined;

  constructor(
    private readonly client: Client,
    private readonly panel: RelayPanel,
  ) {
    this.#listen().catch(fail);
  }

  /** Returns whether the query is valid. One that is not leaves the last one running. */
  ask(text: string): boolean {
    byId<HTMLInputElement>("query").value = text;
    try {
      const results = new Results(this.#subscribe(text));
      if (this.#results) this.client.unsubscribe(this.#results.query.id);
      [this.#results, this.#symbol] = [results, undefined];
      const columns = results.query.columns.filter((column) => column !== "symbol");
      byId("column").replaceChildren(...columns.map((column) => make("option", "", column)));
      byId("column").hidden = columns.length < 2;
      this.#table.reset(results);
      alertWith("query-error");
      return true;
    } catch (error) {
      if (!(error instanceof QueryError)) throw error;
      showError(error.message);
      return false;
    }
  }

  draw(): void {
    const results = this.#results;
    const stats = this.client.stats();
    const used =
      results?.stale || results?.ended || !stats.relay || this.panel.isDead(stats.relay)
        ? undefined
        : stats.relay;
    this.panel.draw(used, stats.shunned);
    if (!results) return;
    const dots = results.selectsTrades;
    const column = byId<HTMLSelectElement>("column").value as Column;
    const symbol = (this.#symbol ??= results.defaultSymbol());
    const points = this.#points.get([results, symbol, column], results.count, () =>
      results.points(symbol, column),
    );
    fill(byId("chart-title"), `${symbol ?? ""} ${dots ? "trades" : column}`);
    const others =
      results.rows.length > 1 ? `one of ${count(results.rows.length)} groups; pick another below` : "";
    fill(byId("chart-note"), dots ? "this symbol, over the whole window" : others);
    drawChart(byId("chart"), { points, dots, marks: this.#incidents.marks, endMs: this.#endMs() });
    this.#table.draw(results, symbol);
    this.#drawAge(results, stats.queries.find(({ query }) => query === results.query.id)?.age_s);
    this.#drawTiles(results, used);
  }

  /** Groups that do not select their symbol could not be told apart, so it is added. */
  #subscribe(text: string): Query {
    const query = this.client.subscribe(text);
    const isGrouped = /\bgroup\s+by\b/i.test(text.replace(/'[^']*'/g, ""));
    if (!isGrouped || query.columns.includes("symbol")) return query;
    this.client.unsubscribe(query.id);
    return this.client.subscribe(text.replace(/select\s/i, "$&symbol, "));
  }

  async #listen(): Promise<void> {
    for await (const event of this.client) {
      const results = this.#results!;
      if (event.event === "result") {
        results.add(event);
      } else {
        results.stale ||= event.event === "stale";
        results.ended ||= event.event === "ended";
        this.#incidents.add(event, this.#endMs());
      }
    }
  }

  #endMs(): number {
    return toMs(this.#results?.last?.end_ns ?? "0");
  }

  /** Without a signed bound on the age, this machine's clock gives it. */
  #drawAge({ last, stale, ended }: Results, bound: number | null | undefined): void {
    const isOld = last !== undefined && (stale || ended);
    const seconds = bound ?? Math.max(Date.now() - this.#endMs(), 0) / 1000;
    for (const id of ["chart-age", "table-age"]) {
      alertWith(id, isOld ? `Stale: ${count(seconds)} s old` : "");
      byId(id).closest("section")!.classList.toggle("stale", isOld);
    }
  }

  #drawTiles(results: Results, used: string | undefined): void {
    const { lies, failovers } = this.#incidents;
    const { last } = results;
    const tile = (id: string, value: string, note: string, tone = "") => {
      fill(byId(id), value, tone);
      fill(byId(`${id}-note`), note);
    };
    if (results.ended) tile("freshness", "Ended", "no relay serves this query", "bad");
    else if (!last) tile("freshness", "Waiting", "for the first result");
    else if (results.stale) tile("freshness", "Stale", `exact, as of epoch ${count(last.epoch)}`, "warn");
    else if (this.client.isFresh(last)) tile("freshness", "Fresh", "proven under 2 s old", "good");
    else tile("freshness", "Over 2 s old", `exact, as of epoch ${count(last.epoch)}`);
    tile("relay", used ? this.panel.name(used) : "None", used ?? "looking for one");
    tile(
      "bytes",
      last ? count(results.meanBytes) : "–",
      last ? `the first took ${count(results.firstBytes)}` : "",
    );
    tile("results", count(results.count), `${results.outOfStep} skipped or repeated`);
    tile("lies", count(lies), `${count(failovers)} failover${failovers === 1 ? "" : "s"}`, lies ? "bad" : "");
  }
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
  const panel = new RelayPanel();
  await panel.start();
  const feed = await (await fetch("feed.toml")).text();
  // In order, so that it starts at the relay that the demo has made a liar.
  const app = new App(await Client.open(feed, [], { relays: panel.addresses, keepOpen: true }), panel);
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
  setInterval(() => document.hidden || app.draw(), FRAME_MS);
  // Before the first paint of a tab that comes back, which would still say what was true when it was hidden.
  document.onvisibilitychange = () => app.draw();
}

main().catch(fail);

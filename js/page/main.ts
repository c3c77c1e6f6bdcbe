/** The page of `tickproof demo`: one client, one query at a time. */

import { Client, type Column, QueryError } from "../dist/index.js";
import { drawChart } from "./chart.js";
import { alertWith, byId, count, fill, make, toMs } from "./dom.js";
import { Incidents } from "./incidents.js";
import { RelayPanel } from "./relays.js";
import { Results } from "./results.js";
import { drawTable } from "./table.js";

const EXAMPLES = {
  "Live prices": "SELECT symbol, vwap, high, low, volume, count FROM trades GROUP BY symbol WINDOW 2s",
  "Copper above 9,100": "SELECT * FROM trades WHERE symbol = 'COPPER' AND price > 9100 WINDOW 5m",
  "VWAP per symbol": "SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 60s EVERY 1s",
  "Large buys": "SELECT count, volume FROM trades WHERE side = 'buy' AND qty >= 100 WINDOW 10s",
};
const FRAME_MS = 100;

class App {
  readonly #incidents = new Incidents((address) => this.panel.name(address));
  #results: Results;
  #symbol: string | undefined;
  #listening = false;

  constructor(
    private readonly client: Client,
    private readonly panel: RelayPanel,
    query: string,
  ) {
    this.#results = this.#begin(query);
  }

  /** A query that is not valid leaves the last one running. */
  ask(query: string): void {
    try {
      const old = this.#results.query;
      this.#results = this.#begin(query);
      this.client.unsubscribe(old.id);
      alertWith("query-error");
    } catch (error) {
      if (!(error instanceof QueryError)) throw error;
      alertWith("query-error", error.message);
    }
  }

  choose(symbol: string | undefined): void {
    if (symbol) this.#symbol = symbol;
  }

  draw(): void {
    const results = this.#results;
    const { last, selectsTrades: dots } = results;
    const column = byId<HTMLSelectElement>("column").value as Column;
    const symbol = (this.#symbol ??= results.defaultSymbol());
    const points = results.points(symbol, column);
    fill(byId("chart-title"), `${symbol ?? ""} ${dots ? "trades" : column}`);
    drawChart(byId("chart"), { points, dots, marks: this.#incidents.marks, endMs: this.#endMs() });
    drawTable(results, symbol);
    this.panel.draw(last?.relay);
    this.#drawTiles();
  }

  #begin(text: string): Results {
    byId<HTMLInputElement>("query").value = text;
    const query = this.client.subscribe(text);
    const columns = query.columns.filter((column) => column !== "symbol");
    byId("column").replaceChildren(...columns.map((column) => make("option", "", column)));
    byId("column").hidden = columns.length < 2;
    this.#symbol = undefined;
    if (!this.#listening) this.#listen().catch(fail);
    return new Results(query);
  }

  /** Runs while there is a query. */
  async #listen(): Promise<void> {
    this.#listening = true;
    for await (const event of this.client) {
      if (event.event === "result") {
        this.#results.add(event);
      } else {
        this.#results.stale ||= event.event === "stale";
        this.#results.ended ||= event.event === "ended";
        this.#incidents.add(event, this.#endMs());
      }
    }
    this.#listening = false;
  }

  #endMs(): number {
    return toMs(this.#results.last?.end_ns ?? "0");
  }

  #drawTiles(): void {
    const [results, { lies, failovers }] = [this.#results, this.#incidents];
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
    tile("relay", last ? this.panel.name(last.relay) : "–", last?.relay ?? "");
    tile(
      "bytes",
      last ? count(results.meanBytes) : "–",
      last ? `the first took ${count(results.firstBytes)}` : "",
    );
    tile("results", count(results.count), `${results.outOfStep} skipped or repeated`);
    tile("lies", count(lies), `${count(failovers)} failover${failovers === 1 ? "" : "s"}`, lies ? "bad" : "");
  }
}

function fail(error: unknown): void {
  alertWith("problem", `The page has stopped: ${String(error)}`);
}

async function main(): Promise<void> {
  const panel = new RelayPanel();
  await panel.start();
  const feed = await (await fetch("feed.toml")).text();
  // In order, so that it starts at the relay that the demo has made a liar.
  const app = new App(
    await Client.open(feed, [], { relays: panel.addresses }),
    panel,
    EXAMPLES["Live prices"],
  );

  byId("ask").onsubmit = (event) => {
    event.preventDefault();
    app.ask(byId<HTMLInputElement>("query").value);
  };
  for (const [label, query] of Object.entries(EXAMPLES)) {
    const onclick = () => app.ask(query);
    byId("examples").append(Object.assign(make("button", "", label), { type: "button", onclick }));
  }
  byId("table").onclick = ({ target }) => app.choose((target as Element).closest("tr")?.dataset.symbol);
  setInterval(() => document.hidden || app.draw(), FRAME_MS);
  // Before the first paint of a tab that comes back, which would still say what was true when it was hidden.
  document.onvisibilitychange = () => app.draw();
}

main().catch(fail);

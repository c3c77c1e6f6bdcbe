import type { Result, Row, Trade } from "../dist/index.js";
import { byId, count, fill, make, timeOfDay, toMs } from "./dom.js";
import { Paced } from "./paced.js";
import { hasClause, PART_END, type Results } from "./results.js";
import { byRuns, sorted, type Work } from "./work.js";

/** More rows than this would make each redraw slow. */
const PAGE_ROWS = 100;
/** Prices come early, so that a narrow screen shows them. */
const TRADE_COLUMNS = ["symbol", "price", "qty", "side", "time", "seq", "ref"];
/** `AS` can give a number the name `side` or `ref`. */
const TEXT_COLUMNS = { trades: ["symbol", "kind", "side", "ref"], rows: ["symbol", "kind", PART_END] };

type Cells = Partial<Record<string, string | number | null>>;

/** Shows the result's exact values a page at a time. Rows are reused, so that a redraw loses no click or focus. */
export class Table {
  readonly #table = byId<HTMLTableElement>("table");
  readonly #search = byId<HTMLInputElement>("search");
  readonly #listed = new Paced<Row | Trade>();
  #columns: readonly string[] = [];
  #texts: readonly string[] = [];
  #order: { column: string; sign: 1 | -1 } | undefined;
  #page = 0;

  constructor(choose: (symbol: string) => void) {
    this.#search.oninput = () => (this.#page = 0);
    byId("previous").onclick = () => (this.#page = Math.max(this.#page - 1, 0));
    byId("next").onclick = () => this.#page++;
    this.#table.tBodies[0]!.onclick = ({ target }) => {
      const symbol = (target as Element).closest("tr")?.dataset.symbol;
      if (symbol) choose(symbol);
    };
  }

  /** Starts afresh for a new query, or for none. */
  reset(results: Results | undefined): void {
    const kind = hasClause(results?.query.text ?? "", /\bkind\b/i) ? ["kind"] : [];
    const part = results?.hasParts ? [PART_END] : [];
    this.#columns = results?.selectsTrades
      ? [...TRADE_COLUMNS, ...kind]
      : [...part, ...(results?.query.columns ?? [])];
    this.#texts = TEXT_COLUMNS[results?.selectsTrades ? "trades" : "rows"];
    [this.#order, this.#page, this.#search.value] = [undefined, 0, ""];
    const heading = (column: string) => {
      const onclick = () => this.#sortBy(column);
      return make("th", this.#alignment(column), Object.assign(make("button", "", column), { onclick }));
    };
    this.#table.tHead!.replaceChildren(make("tr", "", ...this.#columns.map(heading)));
    this.#table.tBodies[0]!.replaceChildren();
    fill(byId("table-note"), "");
  }

  /** Returns the result that it now shows. */
  draw(results: Results, chosen: string | undefined): Result | undefined {
    const choices = [results, results.rewrites, this.#search.value, this.#order];
    const { value: listed, from } = this.#listed.get(choices, results.last, () => this.#list(results));
    const lastPage = Math.max(Math.ceil(listed.length / PAGE_ROWS) - 1, 0);
    this.#page = Math.min(this.#page, lastPage);
    const first = this.#page * PAGE_ROWS;
    const rows = listed
      .slice(first, first + PAGE_ROWS)
      .map((row): Cells => (results.selectsTrades ? cells(row as Trade) : (row as Row)));

    const noun = (results.selectsTrades ? "trade" : "row") + (listed.length === 1 ? "" : "s");
    const part = lastPage ? `${count(first + 1)}–${count(first + rows.length)} of ` : "";
    const found = this.#search.value ? " found" : "";
    fill(
      byId("table-note"),
      from ? `${part}${count(listed.length)} ${noun}${found}` : results.last ? "working…" : "",
    );
    // Disabling a button would take the keyboard's focus from it.
    byId("previous").ariaDisabled = String(this.#page === 0);
    byId("next").ariaDisabled = String(this.#page === lastPage);

    const body = this.#table.tBodies[0]!;
    const cell = (column: string) =>
      make("td", this.#alignment(column), make(column === "symbol" ? "button" : "span", ""));
    while (body.rows.length > rows.length) body.deleteRow(-1);
    rows.forEach((row, index) => {
      const line = body.rows[index] ?? body.appendChild(make("tr", "", ...this.#columns.map(cell)));
      this.#columns.forEach((column, at) =>
        fill(line.cells[at]!.firstChild as HTMLElement, String(row[column] ?? "")),
      );
      line.dataset.symbol = String(row.symbol ?? "");
      line.classList.toggle(
        "chosen",
        !results.selectsTrades && results.rows.length > 1 && row.symbol === chosen,
      );
    });
    return from;
  }

  #alignment(column: string): string {
    return this.#texts.includes(column) ? "text" : "";
  }

  #sortBy(column: string): void {
    const sign = this.#order?.column === column && this.#order.sign === 1 ? -1 : 1;
    [this.#order, this.#page] = [{ column, sign }, 0];
    for (const heading of this.#table.tHead!.rows[0]!.cells) {
      heading.ariaSort = heading.textContent !== column ? null : sign === 1 ? "ascending" : "descending";
    }
  }

  *#list(results: Results): Work<(Row | Trade)[]> {
    const all = results.listed;
    const sought = this.#search.value.trim().toLowerCase();
    const matches = (row: Row | Trade) =>
      row.symbol?.toLowerCase().includes(sought) ||
      (results.selectsTrades && (row as Trade).ref?.toLowerCase().includes(sought));
    const listed = sought ? yield* byRuns(all, (run) => run.filter(matches)) : all;
    if (!this.#order) return listed;
    const { sign, column } = this.#order;
    const key = (row: Row | Trade) => {
      const value = (row as Cells)[results.selectsTrades && column === "time" ? "seq" : column];
      return this.#texts.includes(column) ? String(value ?? "") : Number(value ?? -Infinity);
    };
    const keyed = yield* byRuns(listed, (run) => run.map((row) => ({ row, key: key(row) })));
    const ordered = yield* sorted(keyed, (a, b) => sign * (a.key < b.key ? -1 : Number(a.key > b.key)));
    return yield* byRuns(ordered, (run) => run.map(({ row }) => row));
  }
}

function cells(row: Trade): Cells {
  return { ...row, time: `${timeOfDay(toMs(row.time_ns))}.${row.time_ns.slice(-9, -3)}` };
}

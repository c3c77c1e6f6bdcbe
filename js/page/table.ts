import { byId, count, fill, make, timeOfDay, toMs } from "./dom.js";
import type { Results } from "./results.js";

/** More rows than this would make each redraw slow. */
const MAX_ROWS = 100;
const TRADE_COLUMNS = ["seq", "time", "symbol", "side", "qty", "price", "ref"];
const TEXT_COLUMNS = new Set(["symbol", "side", "ref"]);

type Cells = Partial<Record<string, string | number | null>>;

/** Shows the result's exact values. Rows are reused, so that a click is not lost to a redraw. */
export function drawTable(results: Results, chosen: string | undefined): void {
  const { selectsTrades, trades, query } = results;
  const columns: readonly string[] = selectsTrades ? TRADE_COLUMNS : query.columns;
  const size = selectsTrades ? trades.size : results.rows.length;
  const rows = selectsTrades
    ? newestTrades(results)
    : results.rows.slice(0, MAX_ROWS).map((row): Cells => ({ ...row }));
  const part = size > rows.length ? `, the ${selectsTrades ? "newest" : "first"} ${MAX_ROWS} shown` : "";
  const noun = (selectsTrades ? "trade" : "row") + (size === 1 ? "" : "s");
  fill(byId("table-note"), results.last ? `${count(size)} ${noun}${part}` : "");

  const table = byId<HTMLTableElement>("table");
  const [head, body] = [table.tHead!, table.tBodies[0]!];
  const line = (tag: "th" | "td") =>
    make("tr", "", ...columns.map((column) => make(tag, TEXT_COLUMNS.has(column) ? "text" : "", column)));
  if (table.dataset.columns !== columns.join()) {
    table.dataset.columns = columns.join();
    head.replaceChildren(line("th"));
    body.replaceChildren();
  }
  while (body.rows.length > rows.length) body.deleteRow(-1);
  rows.forEach((row, index) => {
    const element = body.rows[index] ?? body.appendChild(line("td"));
    columns.forEach((column, index) => fill(element.cells[index]!, String(row[column] ?? "")));
    element.dataset.symbol = String(row.symbol ?? "");
    element.classList.toggle("chosen", !selectsTrades && rows.length > 1 && row.symbol === chosen);
  });
}

function newestTrades({ trades }: Results): Cells[] {
  const time = (ns: string) => `${timeOfDay(toMs(ns))}.${ns.slice(-9, -3)}`;
  return trades
    .slice(-MAX_ROWS)
    .reverse()
    .map((trade) => ({ ...trade, time: time(trade.time_ns) }));
}

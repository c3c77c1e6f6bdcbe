import type { ClientEvent, Result } from "../dist/index.js";
import type { Mark } from "./chart.js";
import { byId, make, timeOfDay } from "./dom.js";

/** The log's lines and the chart's marks that are kept. */
const KEPT = 200;

/** Logs and counts every event that is not a result. */
export class Incidents {
  marks: Mark[] = [];
  lies = 0;
  failovers = 0;

  constructor(private readonly name: (address: string) => string) {}

  /** `ms` is where the chart ends. */
  add(event: Exclude<ClientEvent, Result>, ms: number): void {
    switch (event.event) {
      case "rejected":
        this.lies++;
        this.#mark({ ms, tone: "bad" });
        return this.#log("bad", "Lie caught", `${this.name(event.relay)}: ${event.reason}`);
      case "switched":
        if (event.from === event.to)
          return this.#log("warn", "Reconnected", `${this.name(event.to)}: ${event.reason}`);
        this.failovers++;
        this.#mark({ ms, tone: "warn" });
        return this.#log(
          "warn",
          "Failover",
          `${this.name(event.from)} → ${this.name(event.to)}: ${event.reason}`,
        );
      case "stale":
        return this.#log("warn", "Stale", "the page holds no result that is provably recent");
      case "skipped":
        return this.#log(
          "",
          "Skipped",
          `epochs ${event.epoch} to ${event.next_epoch - 1}, as the query allows`,
        );
      case "rewritten":
        return this.#log(
          "bad",
          "Rewritten",
          `the exchange gave up ${event.epoch === null ? "part of its history" : `its history from epoch ${event.epoch} on`}, so the window is proven anew`,
        );
      case "refused":
        return this.#log("warn", "Refused", `${this.name(event.relay)} says: ${event.reason}`);
      case "unreachable":
        return this.#log("", "Unreachable", `${this.name(event.relay)}: ${event.reason}`);
      case "never_traded":
        return this.#log(
          "warn",
          "Never traded",
          `${event.symbols.join(", ")}: symbols are compared byte for byte`,
        );
      case "ended":
        return this.#log("bad", "Ended", event.reason);
    }
  }

  #mark(mark: Mark): void {
    this.marks = [...this.marks, mark].slice(-KEPT);
  }

  #log(tone: string, title: string, text: string): void {
    const log = byId("log");
    // Each of a screen's queries tells of the same outage.
    const [time, last] = [timeOfDay(Date.now()), log.firstChild?.textContent];
    if (last === `${time}${title} ${text}`) return;
    log.prepend(make("li", "", make("time", "", time), make("span", "", make("b", tone, title), " ", text)));
    log.children[KEPT]?.remove();
  }
}

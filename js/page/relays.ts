/** The panel that shows and changes how the demo's relays behave. The verifier hears nothing from it. */

import type { Stats } from "../dist/index.js";
import { alertWith, byId, count, fill, make } from "./dom.js";

interface Relay {
  name: string;
  address: string;
  /** `honest`, `dead` or a lying mode. */
  conduct: string;
}

const POLL_MS = 500;
/** Polls in a row that must fail before the demo counts as ended. */
const PATIENCE = 6;
const ENDED =
  "The demo has ended, or cannot be reached. Start it again, and open the address that it prints.";
const REPLACED = "The demo was started again, with a new feed. Reload this page.";

type Draw = (used: string | undefined, shunned: Stats["shunned"]) => void;

export const fetchFeed = async (): Promise<string> => (await fetch("feed.toml")).text();

export class RelayPanel {
  #relays: Relay[] = [];
  #draws: Draw[] = [];

  /** In order, so that a client starts at the relay that the demo has made a liar. */
  get addresses(): string[] {
    return this.#relays.map((relay) => relay.address);
  }

  name(address: string): string {
    return this.#relays.find((relay) => relay.address === address)?.name ?? address;
  }

  isDead(address: string): boolean {
    return this.#relays.some((relay) => relay.address === address && relay.conduct === "dead");
  }

  /** Polls until the demo serves another `feed`. */
  async start(feed: string): Promise<void> {
    await this.#refresh();
    this.#draws = this.#relays.map((relay, number) => this.#addLine(relay, number));
    const poll = async (failures: number) => {
      const next = await this.#refresh().then(
        () => 0,
        () => failures + 1,
      );
      const served = next ? feed : await fetchFeed().catch(() => feed);
      if (served !== feed) return alertWith("problem", REPLACED);
      if (Math.max(failures, next) >= PATIENCE) alertWith("problem", next ? ENDED : "");
      setTimeout(() => void poll(next), POLL_MS);
    };
    void poll(0);
  }

  draw(used: string | undefined, shunned: Stats["shunned"]): void {
    this.#draws.forEach((draw) => draw(used, shunned));
  }

  async #refresh(): Promise<void> {
    this.#relays = (await (await fetch("relays")).json()) as Relay[];
  }

  async #order(number: number, order: string): Promise<void> {
    const response = await fetch(`relays/${number}/${order}`, { method: "POST" });
    alertWith("problem", response.ok ? "" : await response.text());
    await this.#refresh();
  }

  #addLine({ name, address }: Relay, number: number): Draw {
    const button = (label: string, order: () => string) => {
      const element = make("button", "", label);
      element.ariaLabel = `${label}: ${name}`;
      element.onclick = () => element.ariaDisabled === "true" || void this.#order(number, order());
      return element;
    };
    const lie = button("Lie", () => byId<HTMLSelectElement>("mode").value);
    const [kill, restore] = [button("Kill", () => "dead"), button("Restore", () => "honest")];
    const state = make("span", "");
    const line = make("li", "line", make("div", "", make("b", "", name), state), lie, kill, restore);
    byId("relays").append(line);
    return (used, shunned) => {
      const { conduct } = this.#relays[number]!;
      const [honest, dead] = [conduct === "honest", conduct === "dead"];
      const text = honest || dead ? conduct : `lying (${conduct})`;
      const [inUse, shun] = [used === address && !dead, shunned.find(({ relay }) => relay === address)];
      const standing = inUse
        ? ", in use"
        : shun
          ? `, shunned for lying (${count(shun.remaining_s)} s more)`
          : "";
      fill(state, text + standing, dead ? "quiet" : !honest ? "bad" : shun ? "warn" : "good");
      line.classList.toggle("used", inUse);
      // Disabling a button would take the keyboard's focus from it.
      lie.ariaDisabled = kill.ariaDisabled = String(dead);
      restore.ariaDisabled = String(honest);
    };
  }
}

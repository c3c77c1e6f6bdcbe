/** The panel that shows and changes how the demo's relays behave. The verifier hears nothing from it. */

import { alertWith, byId, fill, make } from "./dom.js";

interface Relay {
  name: string;
  address: string;
  /** `honest`, `dead` or a lying mode. */
  conduct: string;
}

const POLL_MS = 500;

export class RelayPanel {
  #relays: Relay[] = [];
  #draws: ((used: string | undefined) => void)[] = [];

  get addresses(): string[] {
    return this.#relays.map((relay) => relay.address);
  }

  name(address: string): string {
    return this.#relays.find((relay) => relay.address === address)?.name ?? address;
  }

  async start(): Promise<void> {
    await this.#refresh();
    this.#draws = this.#relays.map((relay, number) => this.#addLine(relay, number));
    const poll = () =>
      this.#refresh().then(
        () => setTimeout(() => void poll(), POLL_MS),
        () =>
          alertWith("problem", "The demo has ended. Start it again, and open the address that it prints."),
      );
    void poll();
  }

  draw(used: string | undefined): void {
    this.#draws.forEach((draw) => draw(used));
  }

  async #refresh(): Promise<void> {
    this.#relays = (await (await fetch("relays")).json()) as Relay[];
  }

  async #order(number: number, order: string): Promise<void> {
    const response = await fetch(`relays/${number}/${order}`, { method: "POST" });
    alertWith("problem", response.ok ? "" : await response.text());
    await this.#refresh();
  }

  #addLine({ name, address }: Relay, number: number): (used: string | undefined) => void {
    const button = (label: string, order: () => string) => {
      const element = make("button", "", label);
      element.ariaLabel = `${label}: ${name}`;
      element.onclick = () => void this.#order(number, order());
      return element;
    };
    const lie = button("Lie", () => byId<HTMLSelectElement>("mode").value);
    const [kill, restore] = [button("Kill", () => "dead"), button("Restore", () => "honest")];
    const state = make("span", "");
    const line = make("li", "line", make("div", "", make("b", "", name), state), lie, kill, restore);
    byId("relays").append(line);
    return (used) => {
      const { conduct } = this.#relays[number]!;
      const [honest, dead] = [conduct === "honest", conduct === "dead"];
      const text = honest || dead ? conduct : `lying (${conduct})`;
      fill(state, used === address ? `${text}, in use` : text, honest ? "good" : dead ? "quiet" : "bad");
      line.classList.toggle("used", used === address);
      [lie.disabled, kill.disabled, restore.disabled] = [dead, dead, honest];
    };
  }
}

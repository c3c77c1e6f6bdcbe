import type { Result } from "../dist/index.js";

/** The most of the page's time that one such value may take. */
const SHARE = 0.1;

/** A value, and the result that it was worked out from. That may be much older than the newest. */
export interface Worked<T> {
  value: T;
  from: Result | undefined;
}

/** A value that is worked out from a whole window, which may hold millions of trades. */
export class Paced<T> {
  #last: (Worked<T> & { choices: unknown[]; restsUntilMs: number }) | undefined;

  /** It follows a change of the user's `choices` at once, and the `newest` result as time allows. */
  get(choices: unknown[], newest: Result | undefined, compute: () => T): Worked<T> {
    const [last, nowMs] = [this.#last, performance.now()];
    const isSame = last?.choices.every((choice, index) => choice === choices[index]);
    if (last && isSame && (last.from === newest || nowMs < last.restsUntilMs)) return last;
    const value = compute();
    this.#last = { value, from: newest, choices, restsUntilMs: nowMs + (performance.now() - nowMs) / SHARE };
    return this.#last;
  }
}

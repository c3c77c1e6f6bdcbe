/** The most of the page's time that one such value may take. */
const SHARE = 0.1;

/** A value that is worked out from a whole window, which may hold millions of trades. */
export class Paced<T> {
  #last: { value: T; choices: unknown[]; version: number; restsUntilMs: number } | undefined;

  /** It follows a change of the user's `choices` at once, and a new `version` of the data as time allows. */
  get(choices: unknown[], version: number, compute: () => T): T {
    const [last, nowMs] = [this.#last, performance.now()];
    const isSame = last?.choices.every((choice, index) => choice === choices[index]);
    if (last && isSame && (last.version === version || nowMs < last.restsUntilMs)) return last.value;
    const value = compute();
    this.#last = { value, choices, version, restsUntilMs: nowMs + (performance.now() - nowMs) / SHARE };
    return value;
  }
}

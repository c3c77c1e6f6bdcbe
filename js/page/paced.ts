import type { Result } from "../dist/index.js";
import type { Work } from "./work.js";

/** The most of the page's time that one such value may take. */
const SHARE = 0.1;
/** How long work goes on before the page verifies and draws again, so that its labels stay true. */
const SLICE_MS = 20;

/** A value, and the result that it was worked out from. That may be much older than the newest. */
export interface Worked<T> {
  value: T[];
  from: Result | undefined;
}

/** A list that is worked out from a whole window, which may hold millions of trades. */
export class Paced<T> {
  #choices: unknown[] = [];
  #last: Worked<T> = { value: [], from: undefined };
  #work: Work<T[]> | undefined;
  #restsUntilMs = 0;

  /** It follows the `newest` result as time allows. After a change of the user's `choices` it is empty until done. */
  get(choices: unknown[], newest: Result | undefined, start: () => Work<T[]>): Worked<T> {
    if (choices.some((choice, index) => choice !== this.#choices[index])) {
      [this.#choices, this.#work, this.#restsUntilMs] = [choices, undefined, 0];
      this.#last = { value: [], from: undefined };
    }
    if (!this.#work && this.#last.from !== newest && performance.now() >= this.#restsUntilMs) {
      this.#run((this.#work = start()), newest, 0);
    }
    return this.#last;
  }

  #run(work: Work<T[]>, from: Result | undefined, spentMs: number): void {
    if (work !== this.#work) return;
    const startMs = performance.now();
    let step = work.next();
    while (!step.done && performance.now() < startMs + SLICE_MS) step = work.next();
    spentMs += performance.now() - startMs;
    if (!step.done) return void setTimeout(() => this.#run(work, from, spentMs));
    [this.#last, this.#work] = [{ value: step.value, from }, undefined];
    this.#restsUntilMs = performance.now() + spentMs / SHARE - spentMs;
  }
}

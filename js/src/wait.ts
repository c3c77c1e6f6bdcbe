/**
 * One call of `next()`, and whether its event has reached the application.
 *
 * `await` takes a promise's value with no call of `then`. `Promise.race` calls it, and once the race is over it drops
 * the value unseen. So an event that goes out through `then` counts as taken only when its step is read or passed on.
 */

import type { ClientEvent } from "./events.js";

export type Step = IteratorResult<ClientEvent, undefined>;

export const TAKEN_OVER = "a later call of next() has taken over this wait";

export class Wait {
  readonly promise: Promise<Step>;
  resolve!: (step: Step) => void;
  reject!: (error: unknown) => void;
  /** Stops listening to its signal. */
  release = (): void => {};
  #mayBeRaced = false;
  #isTakenOver = false;
  #unseen: ClientEvent | undefined;

  constructor() {
    this.promise = new Promise((resolve, reject) => ([this.resolve, this.reject] = [resolve, reject]));
    const then = this.promise.then.bind(this.promise);
    const noting: typeof then = (onValue, onError) => {
      this.#mayBeRaced ||= Boolean(onValue && onError);
      return then(onValue, onError);
    };
    void Object.defineProperty(this.promise, "then", { value: noting });
  }

  /** The event that it has given, if nothing has looked at that. */
  get unseen(): ClientEvent | undefined {
    return this.#unseen;
  }

  give(event: ClientEvent): void {
    if (!this.#mayBeRaced) return this.resolve({ done: false, value: event });
    const see = () => (this.#unseen = undefined);
    const read = () => {
      if (this.#isTakenOver) throw new Error(TAKEN_OVER);
      see();
      return event;
    };
    // A promise that is still open looks for `then` on whatever it is resolved with.
    const step = Object.defineProperties(
      { done: false },
      { value: { get: read, enumerable: true }, then: { get: see } },
    );
    this.resolve(step as Step);
    this.#unseen = event;
  }

  /** Returns any unseen event, which can then no longer be read here. */
  takeOver(): ClientEvent | undefined {
    const event = this.#unseen;
    this.#isTakenOver ||= event !== undefined;
    this.#unseen = undefined;
    return event;
  }
}

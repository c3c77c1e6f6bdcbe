/**
 * One call of `next()`, and whether its event has reached the application.
 *
 * `await` takes a promise's value with no call of `then`. `Promise.race` calls it, and once the race is over it drops
 * the value unseen. So an event that goes out through `then` counts as taken only when its step is read or passed on.
 */

import type { ClientEvent } from "./events.js";

export type Step = IteratorResult<ClientEvent, undefined>;

export const TAKEN_OVER = "a later call of next() has taken over this wait";

/**
 * Compiled for ES2016, `await` calls `then` too. TypeScript, Babel, SWC and esbuild all give it a callback that throws
 * into a generator, and no minifier can rename that method.
 */
const isCompiledAwait = (onError: unknown): boolean => /\.throw\(|["'`]throw["'`]/.test(String(onError));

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
    this.promise = this.#follow(
      new Promise((resolve, reject) => ([this.resolve, this.reject] = [resolve, reject])),
    );
  }

  /** Notes a race of this promise, or of one that its `catch` or `finally` makes, which only passes the step on. */
  #follow<T>(promise: Promise<T>): Promise<T> {
    const then = promise.then.bind(promise);
    const noting: typeof then = (onValue, onError) => {
      this.#mayBeRaced ||= Boolean(onValue && onError) && !isCompiledAwait(onError);
      return then(onValue, onError);
    };
    // In a box, no promise looks at it.
    const boxed = () => then((value): [T] => [value]);
    const catching = (onError?: ((error: unknown) => unknown) | null) =>
      this.#unbox(boxed().catch<[unknown]>(onError && (async (error) => [await onError(error)])));
    return Object.defineProperties(promise, {
      then: { value: noting },
      catch: { value: catching },
      finally: { value: (onEnd?: () => void) => this.#unbox(boxed().finally(onEnd)) },
    });
  }

  #unbox(box: Promise<[unknown]>): Promise<unknown> {
    const unboxed = new Promise((resolve, reject) => {
      box.then(([value]) => {
        const unseen = this.#unseen;
        resolve(value);
        this.#unseen = unseen;
      }, reject);
    });
    return this.#follow(unboxed);
  }

  /** The event that it has given, if nothing has looked at that. */
  get unseen(): ClientEvent | undefined {
    return this.#unseen;
  }

  /** `judge` runs whenever the step is read, since a promise can be kept for any time before that. */
  give(event: ClientEvent, judge: (event: ClientEvent) => ClientEvent): void {
    if (!this.#mayBeRaced) {
      return this.resolve({
        done: false,
        get value(): ClientEvent {
          return judge(event);
        },
      });
    }
    const see = () => (this.#unseen = undefined);
    const read = () => {
      if (this.#isTakenOver) throw new Error(TAKEN_OVER);
      see();
      return judge(event);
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

/**
 * Well above the coarsest rounding that a browser applies to its clocks (100 ms), and shorter than any suspend.
 */
const SHORTEST_JUMP_MS = 250;

/**
 * A monotonic clock that counts suspend, which `performance.now()` does not on Linux, macOS or Android.
 *
 * The wall clock does, so a sudden gain of that on `performance.now()` is counted as time that passed. The wall
 * clock's reading is never used: however it is set, it can only make this clock run ahead, and so make results
 * look older than they are.
 */
export class Clock {
  readonly #onJump: (nowMs: number) => void;
  #skewMs = Date.now() - performance.now();
  #missedMs = 0;

  /** `onJump` is called from within the first `now()` after the two clocks part, in either direction. */
  constructor(onJump: (nowMs: number) => void) {
    this.#onJump = onJump;
  }

  now(): number {
    const monotonicMs = performance.now();
    const gainMs = Date.now() - monotonicMs - this.#skewMs;
    this.#skewMs += gainMs;
    if (Math.abs(gainMs) >= SHORTEST_JUMP_MS) {
      this.#missedMs += Math.max(gainMs, 0);
      this.#onJump(monotonicMs + this.#missedMs);
    }
    return monotonicMs + this.#missedMs;
  }
}

/**
 * Well above the coarsest rounding that a browser applies to its clocks (100 ms), and shorter than any suspend.
 */
const SHORTEST_JUMP_MS = 250;

/**
 * Local time, by whichever clock has counted the most. `performance.now()` may be slewed, and stops in suspend on
 * Linux, macOS and Android. However the wall clock is set, it can only make results look older than they are.
 */
export class Clock {
  readonly #merge: (monotonicMs: number, wallMs: number) => number;
  readonly #onJump: (nowMs: number) => void;
  #skewMs = Date.now() - performance.now();

  /** `onJump` is called from within the first `now()` after the two clocks part, in either direction. */
  constructor(merge: (monotonicMs: number, wallMs: number) => number, onJump: (nowMs: number) => void) {
    [this.#merge, this.#onJump] = [merge, onJump];
  }

  now(): number {
    const [monotonicMs, wallMs] = [performance.now(), Date.now()];
    const [nowMs, gainMs] = [this.#merge(monotonicMs, wallMs), wallMs - monotonicMs - this.#skewMs];
    this.#skewMs += gainMs;
    if (Math.abs(gainMs) >= SHORTEST_JUMP_MS) this.#onJump(nowMs);
    return nowMs;
  }
}

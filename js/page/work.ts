/** Long work on lists, in steps that are short enough for the page to go on between them. */

/** It yields wherever it may be interrupted. */
export type Work<T> = Generator<undefined, T, undefined>;

/** How many items one step handles. */
const STEP_ITEMS = 4096;

/** Joins what `convert` makes of each run of `length` items. */
export function* byRuns<T, U>(items: T[], convert: (run: T[]) => U[], length = STEP_ITEMS): Work<U[]> {
  const made: U[] = [];
  for (let at = 0; at < items.length; at += length) {
    made.push(...convert(items.slice(at, at + length)));
    yield;
  }
  return made;
}

/** A stable merge sort, since the built-in one cannot be interrupted. */
export function* sorted<T>(items: T[], compare: (a: T, b: T) => number): Work<T[]> {
  if (items.length <= STEP_ITEMS) return items.slice().sort(compare);
  const left = yield* sorted(items.slice(0, items.length >> 1), compare);
  const right = yield* sorted(items.slice(items.length >> 1), compare);
  let [inLeft, inRight] = [0, 0];
  const least = (): T =>
    inRight === right.length || (inLeft < left.length && compare(left[inLeft]!, right[inRight]!) <= 0)
      ? left[inLeft++]!
      : right[inRight++]!;
  return yield* byRuns(items, (run) => run.map(least));
}

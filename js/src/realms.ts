/** For objects that a framework has wrapped, or that come from another realm, such as a frame or a test runner's sandbox. */

/** Like `instanceof`, which fails for another realm's objects. */
export const isA = (value: unknown, kind: string): boolean =>
  Object.prototype.toString.call(value) === `[object ${kind}]`;

/** The key of a function that gives its object. No framework wraps a function, and cloning passes over a symbol. */
export const UNWRAPPED = Symbol("unwrapped");

export interface Wrappable {
  readonly [UNWRAPPED]: () => unknown;
}

/** Has each of a class's methods and getters work through a proxy or a copy, which have none of its private fields. */
export function unwrapThis({ prototype }: { prototype: Wrappable }): void {
  const unwrapping = (method: (...args: unknown[]) => unknown) =>
    function (this: Wrappable, ...args: unknown[]) {
      return method.apply(this[UNWRAPPED](), args);
    };
  for (const [name, member] of Object.entries(Object.getOwnPropertyDescriptors(prototype))) {
    const { value, get } = member as Record<"value" | "get", (() => unknown) | undefined>;
    if (name !== "constructor")
      Object.defineProperty(prototype, name, get ? { get: unwrapping(get) } : { value: unwrapping(value!) });
  }
}

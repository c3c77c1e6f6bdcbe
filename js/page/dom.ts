/** The page's only ways of making and filling elements. Each takes strings as text, never as markup. */

export function byId<T extends HTMLElement = HTMLElement>(id: string): T {
  return document.getElementById(id) as T;
}

export function make<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  className: string,
  ...children: (string | Node)[]
): HTMLElementTagNameMap[Tag] {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

/** Leaves an element alone if it is right already, so that the user's selection in it stays. */
export function fill(element: HTMLElement, text: string, className?: string): void {
  if (element.textContent !== text) element.textContent = text;
  if (className !== undefined) element.className = className;
}

/** Shows a message in an element, or hides it if there is none. */
export function alertWith(id: string, message = ""): void {
  fill(byId(id), message);
  byId(id).hidden = !message;
}

export const count = (value: number) => Math.round(value).toLocaleString("en");
export const toMs = (ns: string) => Number(BigInt(ns) / 1_000_000n);
/** In UTC, like every time on the page. */
export const timeOfDay = (ms: number) => new Date(ms).toISOString().slice(11, 19);

/** What differs between browsers and Node. `#platform` resolves to this file or to `node.ts`. */

/** `onStatus` is for a web server's answer other than 101, which browsers keep from scripts. */
export const openSocket: (url: string, onStatus: (status: number) => void) => WebSocket = (url) => {
  const socket = new WebSocket(url);
  paidAt = Math.max(paidAt, performance.now()) + FAILURE_MS;
  socket.addEventListener("open", () => (paidAt = 0));
  return socket;
};

/**
 * Chromium delays each WebSocket of a page by up to 5 s once about 16 have failed within four minutes. So only a few in a
 * row are tried blindly, and after those one in each `FAILURE_MS`.
 */
const FREE_FAILURES = 6;
const FAILURE_MS = 30_000;
/** When time will have made up for all that have not opened. */
let paidAt = 0;
let mayFetch = true;

function noteViolation({ effectiveDirective, blockedURI, disposition }: SecurityPolicyViolationEvent): void {
  if (disposition === "enforce" && effectiveDirective === "connect-src" && blockedURI.startsWith("http"))
    mayFetch = false;
}

/** Whether a WebSocket is worth trying. After many failures a plain request finds that out, since none of those is delayed. */
export async function mayAnswer(url: string, signal: AbortSignal): Promise<boolean> {
  if (!mayFetch || paidAt - performance.now() < (FREE_FAILURES - 1) * FAILURE_MS) return true;
  addEventListener("securitypolicyviolation", noteViolation);
  const options = { method: "HEAD", mode: "no-cors", cache: "no-store", signal } as const;
  return fetch(url.replace(/^ws/, "http"), options).then(
    () => true,
    // A policy's refusal is told in a task of its own.
    () => new Promise((resolve) => setTimeout(() => resolve(!mayFetch))),
  );
}

/** Calls back whenever the machine is on a network again. A WebSocket is then worth one blind try. */
export function whenOnline(callback: () => void, signal: AbortSignal): void {
  const listener = () => {
    paidAt = Math.min(paidAt, performance.now() + (FREE_FAILURES - 2) * FAILURE_MS);
    callback();
  };
  globalThis.addEventListener?.("online", listener, { signal });
}

/** Calls back when a tab comes into view, before it is painted. */
export function whenVisible(callback: () => void, signal: AbortSignal): void {
  globalThis.document?.addEventListener("visibilitychange", callback, { signal });
}

const tasks: (() => void)[] = [];
let channel: MessageChannel | undefined;

/** Unlike a timer, this is not delayed in a hidden tab. */
export function inNewTask(task: () => void): void {
  channel ??= new MessageChannel();
  channel.port1.onmessage ??= () => tasks.shift()?.();
  tasks.push(task);
  channel.port2.postMessage(null);
}

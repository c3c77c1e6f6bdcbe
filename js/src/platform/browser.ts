/** What differs between browsers and Node. `#platform` resolves to this file or to `node.ts`. */

/** `onStatus` is for a web server's answer other than 101, which browsers keep from scripts. */
export const openSocket: (url: string, onStatus: (status: number) => void) => WebSocket = (url) =>
  new WebSocket(url);

export async function readFile(url: URL): Promise<BufferSource> {
  const response = await fetch(url);
  if (!response.ok) throw new Error(`cannot load ${url.href}: status ${response.status}`);
  return response.arrayBuffer();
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

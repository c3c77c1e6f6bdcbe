/** What differs between browsers and Node. `#platform` resolves to this file or to `node.ts`. */

export function openSocket(url: string): WebSocket {
  return new WebSocket(url);
}

export async function readFile(url: URL): Promise<BufferSource> {
  const response = await fetch(url);
  if (!response.ok) throw new Error(`cannot load ${url.href}: status ${response.status}`);
  return response.arrayBuffer();
}

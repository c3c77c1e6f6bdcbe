/** Node's side of `browser.ts`. Node 20 has no WebSocket, and later ones have none with a size limit. */

import NodeSocket from "ws";

export { readFile } from "node:fs/promises";
export { setImmediate as inNewTask } from "node:timers";

/** Room for the longest frame, 64 MiB, and whatever a relay writes along with it. */
const MAX_MESSAGE_BYTES = 80 << 20;

export function openSocket(url: string): WebSocket {
  const socket = new NodeSocket(url, { maxPayload: MAX_MESSAGE_BYTES, perMessageDeflate: false });
  // A silent relay never answers a closing handshake, and the wait would keep the process alive.
  socket.close = () => socket.terminate();
  return socket as unknown as WebSocket;
}

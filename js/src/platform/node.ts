/** Node's side of `browser.ts`. Node 20 has no WebSocket, and later ones have none with a size limit. */

import { isIP, type createConnection as Connect, type Socket } from "node:net";
import { connect as encrypt } from "node:tls";

import NodeSocket from "ws";

import { dial } from "./dial.js";

export { setImmediate as inNewTask } from "node:timers";

/** Room for the longest frame, 64 MiB, and whatever a relay writes along with it. */
const MAX_MESSAGE_BYTES = 80 << 20;

/** Node delays no connection, so each is worth trying. */
export const mayAnswer: (url: string, signal: AbortSignal) => Promise<boolean> = () => Promise.resolve(true);

/** Node is not told of its network. */
export const whenOnline: (callback: () => void, signal: AbortSignal) => void = () => {};

export const whenVisible: (callback: () => void, signal: AbortSignal) => void = () => {};

export function openSocket(url: string, onStatus: (status: number) => void): WebSocket {
  const closed = new AbortController();
  const createConnection = (
    { host, port }: { host: string; port: number },
    done: (error: unknown, socket?: Socket) => void,
  ) => {
    const servername = isIP(host) ? "" : host;
    dial(host, port, closed.signal)
      .then((socket) => (url.startsWith("wss:") ? encrypt({ socket, host, servername }) : socket))
      .then((socket) => done(null, socket), done);
  };
  const socket = new NodeSocket(url, {
    maxPayload: MAX_MESSAGE_BYTES,
    perMessageDeflate: false,
    createConnection: createConnection as unknown as typeof Connect,
  });
  socket.on("unexpected-response", (_, { statusCode = 0 }) => onStatus(statusCode));
  // A silent relay never answers a closing handshake, and the wait would keep the process alive.
  socket.close = () => {
    socket.terminate();
    closed.abort();
  };
  return socket as unknown as WebSocket;
}

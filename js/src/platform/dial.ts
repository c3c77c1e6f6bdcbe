/**
 * Connects to a name by racing its addresses (RFC 8305). Node's own way gives each but the last up after 250 ms, and so
 * never reaches a far relay whose last address is out of reach.
 */

import { once } from "node:events";
import { connect, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

import { resolve } from "./names.js";

/** How long an attempt runs before the next joins it. */
const ATTEMPT_DELAY_MS = 100;

export async function dial(host: string, port: number, signal: AbortSignal): Promise<Socket> {
  const sockets: Socket[] = [];
  const attempts: Promise<Socket>[] = [];
  let winner: Socket | undefined;
  try {
    for (const address of await resolve(host)) {
      signal.throwIfAborted();
      const socket = connect(port, address);
      sockets.push(socket);
      attempts.push(once(socket, "connect").then(() => socket));
      winner = await Promise.race([
        Promise.any(attempts).catch(() => undefined),
        sleep(ATTEMPT_DELAY_MS, undefined, { signal, ref: false }),
      ]);
      if (winner) return winner;
    }
    await Promise.race([Promise.any(attempts), once(signal, "abort")]);
    signal.throwIfAborted();
    return (winner = await Promise.any(attempts));
  } catch (error) {
    throw error instanceof AggregateError
      ? new Error(error.errors.map(({ message }: Error) => message).join("; "))
      : error;
  } finally {
    for (const socket of sockets) if (socket !== winner) socket.destroy();
  }
}

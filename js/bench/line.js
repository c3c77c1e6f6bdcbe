// A slow line on loopback. All connections share its rate, a packet at a time, and each begins with a handshake's round
// trip. It has no loss, slow start or TLS.

import { once } from "node:events";
import { connect, createServer } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

/** @import { AddressInfo, Socket } from "node:net" */

const PACKET_BYTES = 1500;
const HEADER_BYTES = 52;

/** One direction. */
class Way {
  bytes = 0;
  #freeAtMs = 0;

  /** @param {number} bitsPerS @param {number} delayMs */
  constructor(bitsPerS, delayMs) {
    this.bitsPerS = bitsPerS;
    this.delayMs = delayMs;
  }

  /** @type {(from: Socket, to: Socket) => Promise<void>} */
  async carry(from, to) {
    let arrived = Promise.resolve();
    /** @type {(atMs: number, act: () => unknown) => void} */
    const arrive = (atMs, act) => {
      arrived = arrived.then(async () => {
        if (atMs > performance.now()) await sleep(atMs - performance.now());
        act();
      });
    };
    for await (const chunk of /** @type {AsyncIterable<Buffer>} */ (
      from.iterator({ destroyOnReturn: false })
    )) {
      for (let at = 0; at < chunk.length && !to.destroyed; at += PACKET_BYTES - HEADER_BYTES) {
        const packet = chunk.subarray(at, at + PACKET_BYTES - HEADER_BYTES);
        const sendingMs = (8000 * (packet.length + HEADER_BYTES)) / this.bitsPerS;
        this.#freeAtMs = Math.max(this.#freeAtMs, performance.now()) + sendingMs;
        this.bytes += packet.length;
        arrive(this.#freeAtMs + this.delayMs, () => to.write(packet));
        // A short queue keeps the line busy although timers are late.
        if (this.#freeAtMs - performance.now() > 40) await sleep(this.#freeAtMs - performance.now() - 30);
      }
    }
    arrive(performance.now() + this.delayMs, () => to.end());
  }
}

export class Line {
  #isCut = false;
  /** @type {Set<Socket>} */
  #open = new Set();

  /** @param {number} bitsPerS @param {number} roundTripMs */
  constructor(bitsPerS, roundTripMs) {
    this.up = new Way(bitsPerS, roundTripMs / 2);
    this.down = new Way(bitsPerS, roundTripMs / 2);
    this.roundTripMs = roundTripMs;
  }

  /** @type {(port: number) => Promise<string>} The address that leads over this line to a local port. */
  async to(port) {
    const server = createServer({ allowHalfOpen: true, noDelay: true }, (near) => {
      if (this.#isCut) return void near.resetAndDestroy();
      const far = connect({ port, host: "127.0.0.1", allowHalfOpen: true, noDelay: true });
      const drop = () => [near, far].forEach((socket) => socket.destroy());
      for (const socket of [near, far])
        this.#open.add(socket.on("error", drop).on("close", () => this.#open.delete(socket)));
      sleep(this.roundTripMs)
        .then(() => Promise.all([this.up.carry(near, far), this.down.carry(far, near)]))
        .catch(drop);
    });
    await once(server.listen(0, "127.0.0.1").unref(), "listening");
    return `127.0.0.1:${/** @type {AddressInfo} */ (server.address()).port}`;
  }

  /** Ends every connection, and refuses new ones until `mend`. */
  cut() {
    this.#isCut = true;
    this.#open.forEach((socket) => socket.destroy());
  }

  mend() {
    this.#isCut = false;
  }
}

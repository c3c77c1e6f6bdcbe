// Publish and subscribe with uWebSockets, as Bun embeds it: bun uws.ts HOST PORT PUBLISHER_PORT CERTIFICATE KEY
import type { Server, ServerWebSocket, Socket } from "bun";

const [hostname, port, publisherPort, cert, key]: string[] = Bun.argv.slice(2);

const server: Server = Bun.serve({
  hostname,
  port,
  tls: { cert: Bun.file(cert), key: Bun.file(key) },
  fetch: (request: Request): undefined => void server.upgrade(request),
  websocket: {
    idleTimeout: 0,
    sendPings: false,
    // Each line is a topic, after "+" to start or "-" to end.
    message(socket: ServerWebSocket, lines: Buffer): void {
      for (const line of lines.toString().trimEnd().split("\n")) {
        if (line[0] === "+") socket.subscribe(line.slice(1));
        else socket.unsubscribe(line.slice(1));
      }
    },
  },
});

// The publisher sends a message's topic and length in four bytes each, and then the message.
let unread: Buffer = Buffer.alloc(0);
Bun.listen({
  hostname,
  port: Number(publisherPort),
  socket: {
    data(_: Socket, bytes: Buffer): void {
      const all: Buffer = Buffer.concat([unread, bytes]);
      let at: number = 0;
      while (at + 8 <= all.length) {
        const end: number = at + 8 + all.readUInt32LE(at + 4);
        if (end > all.length) break;
        server.publish(String(all.readUInt32LE(at)), all.subarray(at + 8, end), false);
        at = end;
      }
      unread = all.subarray(at);
    },
  },
});

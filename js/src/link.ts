import { mayAnswer, openSocket } from "#platform";

/**
 * A browser's WebSocket cannot stop reading. Once this much waits for an application that takes no events, the
 * connection is closed instead. Nothing is lost, since the queries resume from their cursors.
 */
const MAX_BACKLOG_BYTES = 16 << 20;
/** The same for tiny messages, each of which costs far more than its bytes. */
const MAX_BACKLOG_MESSAGES = 16_384;
/** The most that is handed over at once, so that the verifier can say that it has had enough, and the most that a relay takes in one message. */
const PIECE_BYTES = 256 << 10;
/** The most bytes that go ahead in the URL. Web servers take one of that length. */
const MAX_AHEAD_BYTES = 1500;

/**
 * A relay reads the stream's `first` bytes from the URL, a round trip sooner than from the socket. An address with a query of
 * its own may be signed, and so is left as it is.
 */
function urlOf(relay: string, first: Uint8Array): string {
  const url = relay.includes("://") ? relay.replace(/^tls/, "wss") : `ws://${relay}`;
  const base64 = btoa(String.fromCharCode(...first.subarray(0, MAX_AHEAD_BYTES)));
  const ahead = base64.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
  return url.includes("?") ? url : `${url}?tickproof=${ahead}`;
}

/** Why a connection has ended. */
export interface End {
  reason: string;
  /** That of a web server that refused the WebSocket. Browsers do not tell it. */
  status?: number;
}

/** One connection to a relay. */
export class Link {
  readonly #relay: string;
  readonly #onChange: () => void;
  readonly #closed = new AbortController();
  #socket: WebSocket | undefined;
  #unsent: Uint8Array<ArrayBuffer>[] | undefined = [];
  #backlog: Uint8Array[] = [];
  #backlogBytes = 0;
  #end: End | undefined;

  /** `onChange` is called whenever there is more to `take`, but not from within a method. */
  constructor(relay: string, onChange: () => void) {
    this.#relay = relay;
    this.#onChange = onChange;
  }

  async #open(url: string): Promise<void> {
    const onChange = this.#onChange;
    const end = (reason: string, status?: number) => {
      this.#end ??= { reason, status };
      this.close();
      onChange();
    };
    const { signal } = this.#closed;
    const isWorthTrying = await mayAnswer(url, signal);
    if (signal.aborted) return;
    if (!isWorthTrying) return end("the connection failed");
    try {
      this.#socket = openSocket(url, (status) => end(`it answered with status ${status}`, status));
    } catch (error) {
      // A malformed address, or a plain one from a secure page.
      return end(String(error));
    }
    this.#socket.binaryType = "arraybuffer";
    this.#socket.onopen = () => {
      const unsent = this.#unsent;
      this.#unsent = undefined;
      unsent?.forEach((bytes) => this.send(bytes));
    };
    this.#socket.onmessage = ({ data }: MessageEvent<ArrayBuffer | string>) => {
      if (typeof data === "string") return end("it sent text");
      if (this.#backlogBytes >= MAX_BACKLOG_BYTES || this.#backlog.length >= MAX_BACKLOG_MESSAGES) {
        return end("the application fell behind");
      }
      this.#backlog.push(new Uint8Array(data));
      this.#backlogBytes += data.byteLength;
      onChange();
    };
    // Browsers keep the cause from scripts.
    this.#socket.onerror = (event) => end((event as Partial<ErrorEvent>).message ?? "the connection failed");
    this.#socket.onclose = () => end("the connection was closed");
  }

  /** Writes as soon as the connection is open. The first call opens it. */
  send(bytes: Uint8Array<ArrayBuffer>): void {
    if (this.#unsent?.length === 0) void this.#open(urlOf(this.#relay, bytes));
    if (this.#unsent) this.#unsent.push(bytes);
    else
      for (let at = 0; at < bytes.length; at += PIECE_BYTES)
        this.#socket?.send(bytes.subarray(at, at + PIECE_BYTES));
  }

  /** The next bytes that came, or after the last of them why the connection ended. */
  take(): Uint8Array | End | undefined {
    const message = this.#backlog.shift();
    if (!message) return this.#end;
    if (message.length > PIECE_BYTES) this.#backlog.unshift(message.subarray(PIECE_BYTES));
    const piece = message.subarray(0, PIECE_BYTES);
    this.#backlogBytes -= piece.length;
    return piece;
  }

  close(): void {
    this.#closed.abort();
    if (!this.#socket) return;
    this.#socket.onopen = this.#socket.onmessage = this.#socket.onclose = null;
    // Closing before the connection is open raises an error, which Node would throw if nobody listened.
    this.#socket.onerror = () => undefined;
    this.#socket.close();
    this.#socket = undefined;
  }
}

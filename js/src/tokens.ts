/** The key and the tokens with which a client reads a closed feed. */

/** Gives a token that names `key`, which is the public half of the client's key as a JWK's `x`. */
export type TokenSource = (key: string) => string | Promise<string>;

/** A secret Ed25519 key as a JWK, or the text of the file from `tickproof tokens key`. */
export type TokenKey = string | { d?: string };

/** A token, or why none has come. */
export type Fetched = { token: string } | { failure: string };

const KEY_BYTES = 32;
/** A fetch that takes longer has failed, so that another can be made. */
const FETCH_MS = 20_000;

/** The secret of `tokenKey`, or else a new one. No error quotes it. */
export function secretOf(token: unknown, tokenKey: TokenKey | undefined): Uint8Array | undefined {
  if (token === undefined && tokenKey === undefined) return undefined;
  if (typeof token !== "function") throw new TypeError("give `token` as a function that returns a token");
  if (tokenKey === undefined) return crypto.getRandomValues(new Uint8Array(KEY_BYTES));
  try {
    const { d } = typeof tokenKey === "string" ? (JSON.parse(tokenKey.trim()) as { d?: string }) : tokenKey;
    const secret = Uint8Array.from(atob(d!.replace(/-/g, "+").replace(/_/g, "/")), (it) => it.charCodeAt(0));
    if (secret.length === KEY_BYTES) return secret;
  } catch {
    // The cause would quote the key.
  }
  throw new TypeError("`tokenKey` is no secret Ed25519 key as a JWK");
}

export function keyText(key: Uint8Array): string {
  const base64 = btoa(String.fromCharCode(...key));
  return base64.replace(/\+/g, "-").replace(/\//g, "_").replace(/=/g, "");
}

/** Never rejects. `signal` only frees its timer. */
export async function fetchToken(source: TokenSource, key: string, signal: AbortSignal): Promise<Fetched> {
  let timer: ReturnType<typeof setTimeout> | undefined;
  const stop = () => clearTimeout(timer);
  signal.addEventListener("abort", stop);
  const late = new Promise<never>((_, reject) => {
    timer = setTimeout(() => reject(new Error("none has come in 20 s")), FETCH_MS);
  });
  try {
    return { token: String(await Promise.race([source(key), late])) };
  } catch (error) {
    return { failure: String(error) };
  } finally {
    stop();
    signal.removeEventListener("abort", stop);
  }
}

/** Restores a module that `wasm/pack` has compressed. */

/** Both are base64. */
export interface Packed {
  unpacker: string;
  module: string;
}

interface Unpacker {
  memory: WebAssembly.Memory;
  bytes(length: number): number;
  unpack(): number;
}

export async function unpack(packed: Packed): Promise<Uint8Array<ArrayBuffer>> {
  const { instance } = await WebAssembly.instantiate(fromBase64(packed.unpacker));
  const calls = instance.exports as unknown as Unpacker;
  const bytes = (length: number) => {
    const address = calls.bytes(length);
    return new Uint8Array(calls.memory.buffer, address, length);
  };
  const input = fromBase64(packed.module);
  bytes(input.length).set(input);
  return bytes(calls.unpack());
}

function fromBase64(base64: string): Uint8Array<ArrayBuffer> {
  const text = atob(base64);
  const bytes = new Uint8Array(text.length);
  for (let at = 0; at < text.length; at++) bytes[at] = text.charCodeAt(at);
  return bytes;
}

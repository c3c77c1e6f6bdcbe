import type { Packed } from "../unpack.js";

/** The module with every call. `scripts/build.js` writes it. */
declare const packed: Packed;
export default packed;

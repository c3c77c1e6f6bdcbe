import type { Packed } from "../unpack.js";

/** The module without the calls that check a recording. `scripts/build.js` writes it. */
declare const packed: Packed;
export default packed;

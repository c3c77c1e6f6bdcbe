import { receipt } from "../receipt.js";

export const load = async () => ({ receipt: await receipt() });

import { receipt } from "../receipt.js";

export default defineEventHandler(receipt);

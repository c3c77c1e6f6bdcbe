import { receipt } from "../receipt.js";

receipt().then((text) => (document.body.textContent = text));

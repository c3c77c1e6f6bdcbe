// `tickproof watch --json`, made of the JavaScript package that is built in the first argument.

import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { pathToFileURL } from "node:url";
import { parseArgs } from "node:util";

const text = { type: "string" };
const { values: flags, positionals } = parseArgs({
  // Node takes its certificates from NODE_EXTRA_CA_CERTS, and not from `--tls-ca`.
  options: { feed: text, cursor: text, "tls-ca": text, relay: { ...text, multiple: true } },
  allowPositionals: true,
});
const [folder, ...queries] = positionals;
const { Client } = await import(pathToFileURL(`${folder}/dist/index.js`));

const saved = flags.cursor && existsSync(flags.cursor);
const client = await Client.open(readFileSync(flags.feed, "utf8"), queries, {
  relays: flags.relay,
  cursor: saved ? JSON.parse(readFileSync(flags.cursor, "utf8")) : undefined,
});
process.on("SIGTERM", () => client.close());

function save(cursor) {
  writeFileSync(`${flags.cursor}.draft`, JSON.stringify(cursor));
  renameSync(`${flags.cursor}.draft`, flags.cursor);
}

for await (const event of client) {
  const noted = flags.cursor && ["result", "started"].includes(event.event);
  // After a resume the package gives the change since the last run, and `watch` the whole window.
  const { kept, ...line } = event;
  if (kept) Object.assign(line, { reset: true, expired: 0, added: [...kept, ...event.added] });
  // The first byte dates a line, so the time spent on its text does not count.
  writeFileSync(1, "{");
  writeFileSync(1, `${JSON.stringify(line).slice(1)}\n`);
  if (noted) save(client.cursor());
}

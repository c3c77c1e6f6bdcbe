// `tickproof watch`, `query` and `verify`, made of the JavaScript package that is built in the first argument.
// With `--own-place`, each line of `watch` carries the cursor, as an application's transaction would.

import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { pathToFileURL } from "node:url";
import { parseArgs } from "node:util";

const [text, flag] = [{ type: "string" }, { type: "boolean" }];
const { values: flags, positionals } = parseArgs({
  options: {
    ...{ feed: text, cursor: text, place: text, start: text, end: text, record: text },
    ...{ json: flag, "own-place": flag, relay: { ...text, multiple: true } },
    // Node takes its certificates from NODE_EXTRA_CA_CERTS instead.
    "tls-ca": text,
  },
  allowPositionals: true,
});
const [folder, command, ...words] = positionals;
const tickproof = await import(pathToFileURL(`${folder}/dist/index.js`));
const feed = readFileSync(flags.feed, "utf8");

function print(line) {
  // The first byte dates a line, so the time spent on its text does not count.
  writeFileSync(1, "{");
  writeFileSync(1, `${JSON.stringify(line).slice(1)}\n`);
}

async function watch() {
  const saved = flags.cursor && existsSync(flags.cursor) ? readFileSync(flags.cursor, "utf8") : flags.place;
  const client = await tickproof.Client.open(feed, words, {
    relays: flags.relay,
    cursor: saved && JSON.parse(saved),
  });
  process.on("SIGTERM", () => client.close());
  for await (const { kept, ...line } of client) {
    // After a resume the package gives what has changed, and `watch` the whole window.
    if (kept) {
      Object.assign(line, { reset: true, expired: 0, added: [...kept, ...line.added], repeated: kept.length });
    }
    if (flags["own-place"]) line.place = JSON.stringify(client.cursor());
    print(line);
    if (flags.cursor && ["result", "started"].includes(line.event)) {
      writeFileSync(`${flags.cursor}.draft`, JSON.stringify(client.cursor()));
      renameSync(`${flags.cursor}.draft`, flags.cursor);
    }
  }
}

async function query() {
  const options = { start: BigInt(flags.start), end: BigInt(flags.end), relays: flags.relay, record: true };
  const ask = words[0].includes(" EVERY ") ? tickproof.queryParts : tickproof.query;
  const { receipt, ...result } = await ask(feed, words[0], options);
  writeFileSync(flags.record, receipt);
  for (const part of result.results ?? [result]) print(part);
}

async function verify() {
  for (const result of await tickproof.verify(feed, readFileSync(words[0]))) print(result);
}

await { watch, query, verify }[command]();

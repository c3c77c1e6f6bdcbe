import assert from "node:assert/strict";
import { generateKeyPairSync, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";

import { Client, symbols } from "../dist/index.js";
import { PROGRAM, resultsOf, run, startCluster } from "./support/cluster.js";
import { takeUntil } from "./support/events.js";

const cluster = await startCluster(["--relays", "2"], ["--rate", "200", "--symbols", "30"]);
after(cluster.stop);

const QUERY = "SELECT count FROM trades WINDOW 1s";
const broker = generateKeyPairSync("ed25519");
const operator = ["--operator", join(cluster.dir, "operator.toml")];
const issuer = `broker=${broker.publicKey.export({ format: "jwk" }).x}`;
await run(PROGRAM, ["tokens", "close", ...operator, "--issuer", issuer]);

/** @type {(key: string, seconds: number) => string} As a broker's own server would, without this project's code. */
function issue(key, seconds) {
  const aud = /^id = "(\w+)"/m.exec(cluster.feed)?.[1];
  const cnf = { jwk: { kty: "OKP", crv: "Ed25519", x: key } };
  const claims = { iss: "broker", sub: "alice", aud, exp: Date.now() / 1000 + seconds, cnf };
  const parts = [{ alg: "EdDSA" }, claims].map((part) =>
    Buffer.from(JSON.stringify(part)).toString("base64url"),
  );
  return [...parts, sign(null, Buffer.from(parts.join(".")), broker.privateKey).toString("base64url")].join(
    ".",
  );
}

// Each relay has taken the list once it refuses.
for (const relays of [cluster.addresses(0), cluster.addresses(1)])
  while (await symbols(cluster.feed, { relays }).catch(() => false));

test("a function renews the token, and no result is missed", async () => {
  let calls = 0;
  const token = (/** @type {string} */ key) => Promise.resolve(issue(key, ++calls < 3 ? 8 : 3600));
  const client = await Client.open(cluster.feed, [QUERY], { token });
  const events = await takeUntil(client, () => calls === 3);
  client.close();
  const epochs = resultsOf(events).map((result) => result.epoch);
  assert.ok(epochs.length > 0 && epochs.every((epoch, at) => epoch === (epochs[0] ?? 0) + at));
  assert.ok(events.every((event) => event.event !== "refused"));
});

test("a key's file works too", async () => {
  const path = join(cluster.dir, "alice.jwk");
  const key = (await run(PROGRAM, ["tokens", "key", "--out", path])).trim();
  const options = { token: () => `${issue(key, 3600)}\n`, tokenKey: readFileSync(path, "utf8") };
  assert.ok((await symbols(cluster.feed, options)).length > 0);
  await assert.rejects(symbols(cluster.feed, { ...options, tokenKey: "{}" }), /no secret Ed25519 key/);
});

test("without a good token the error says why, and shows none", async () => {
  await assert.rejects(symbols(cluster.feed), /this client has no token/);
  await assert.rejects(symbols(cluster.feed, { token: (key) => issue(key, -1) }), /expired at/);
  const fails = (/** @type {string} */ key) => Promise.reject(new Error(`cannot store ${issue(key, 9)}`));
  await assert.rejects(symbols(cluster.feed, { token: fails }), /no token: Error: cannot store …$/);
});

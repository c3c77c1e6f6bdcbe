const { readFileSync } = require("node:fs");

const use = require("./use.cjs");

test(
  "it gives results",
  () => use(require("tickproof"), readFileSync("public/feed.toml", "utf8"), expect),
  60_000,
);

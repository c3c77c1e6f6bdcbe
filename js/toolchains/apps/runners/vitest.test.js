import { readFileSync } from "node:fs";
import * as tickproof from "tickproof";
import { expect, test } from "vitest";

import use from "./use.cjs";

test("it gives results", () => use(tickproof, readFileSync("public/feed.toml", "utf8"), expect), 60_000);

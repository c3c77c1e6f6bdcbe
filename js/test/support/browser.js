import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { chromium } from "playwright-core";

const QUIET = [
  "--disable-background-networking",
  "--disable-component-update",
  "--disable-sync",
  "--disable-quic",
];

/** Headless Chromium: $CHROMIUM, or else the one on the PATH. */
export function launchBrowser() {
  const onPath = (process.env.PATH ?? "").split(delimiter).map((folder) => join(folder, "chromium"));
  const executablePath = process.env.CHROMIUM ?? onPath.find(existsSync);
  if (!executablePath) throw new Error("install chromium, or set CHROMIUM to its path");
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--no-first-run", ...QUIET] });
}

/**
 * Stops this browser's renderers with SIGSTOP, as a phone does to a tab that is out of sight. Its network process goes
 * on receiving. Chromium ignores a request for its own lifecycle freeze while Playwright keeps the page visible.
 * @type {(page: import("playwright-core").Page, ms: number) => Promise<void>}
 */
export async function freeze(page, ms) {
  const session = await page.context().browser()?.newBrowserCDPSession();
  assert.ok(session);
  const { processInfo } = await session.send("SystemInfo.getProcessInfo");
  const renderers = processInfo.filter(({ type }) => type === "renderer");
  renderers.forEach(({ id }) => process.kill(id, "SIGSTOP"));
  const answered = page.evaluate(() => "it ran");
  const outcome = await Promise.race([answered, sleep(ms, "it stood still")]).finally(() =>
    renderers.forEach(({ id }) => process.kill(id, "SIGCONT")),
  );
  assert.equal(outcome, "it stood still");
  await answered;
}

/**
 * Looks names up so that a silent name server holds up no other name. The system's lookup blocks for seconds and cannot
 * be cancelled, and Node runs only two at a time.
 */

import { lookup, resolve4, resolve6 } from "node:dns/promises";
import { isIP } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

/** How long the system's lookup runs before another answer will do. */
const PATIENCE_MS = 100;

const running = new Map<string, Promise<string[]>>();
const known = new Map<string, string[]>();

/** The system's first choice comes first, and then IPv4 and IPv6 take turns. */
export async function resolve(host: string): Promise<string[]> {
  if (isIP(host)) return [host];
  const answered = new AbortController();
  const system = running.get(host) ?? askSystem(host);
  const spare = sleep(PATIENCE_MS, undefined, { signal: answered.signal }).then(
    () => known.get(host) ?? askDirectly(host).catch(() => system),
  );
  const found = await Promise.race([system, spare]).finally(() => answered.abort());
  const preferred = found.filter((address) => isIP(address) === isIP(found[0]!));
  const other = found.filter((address) => !preferred.includes(address));
  return found.flatMap((_, turn) => [preferred[turn] ?? [], other[turn] ?? []].flat());
}

function askSystem(host: string): Promise<string[]> {
  const answer = lookup(host, { all: true })
    .then((found) => {
      const addresses = found.map(({ address }) => address);
      known.set(host, addresses);
      return addresses;
    })
    .finally(() => running.delete(host));
  running.set(host, answer);
  return answer;
}

/** This takes none of the threads that lookups wait for. */
async function askDirectly(host: string): Promise<string[]> {
  const answers = await Promise.allSettled([resolve4(host), resolve6(host)]);
  const found = answers.flatMap((answer) => (answer.status === "fulfilled" ? answer.value : []));
  if (!found.length) throw new Error("DNS does not have the name");
  return found;
}

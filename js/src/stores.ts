import { whenVisible } from "#platform";

import { Client } from "./client.js";
import type { Notice } from "./events.js";
import { checkOptions, OPTIONS, type Options } from "./options.js";
import { UNWRAPPED, unwrapThis } from "./realms.js";
import { Keeper, type Store } from "./store.js";

/** A store starts at the newest result, and remembers nothing. */
const FOR_CLIENTS_ONLY = ["from", "cursor", "record", "keepOpen"] as const;
/** How long after a failure to fetch the feed's file or the verifier that is tried again. */
const RETRY_MS = 3000;

export interface StoresOptions extends Omit<Options, (typeof FOR_CLIENTS_ONLY)[number]> {
  /** Hears every event but results, such as `rejected`, `switched` and `rewritten`. */
  onNotice?: (event: Notice) => void;
}

/**
 * The stores of a feed's queries, which share one client. Nothing is fetched or opened until a store has a listener, so a
 * module can make this as it loads, also on a server that renders pages.
 */
export class Stores {
  static {
    unwrapThis(this);
  }

  readonly [UNWRAPPED] = (): unknown => this;
  readonly #feed: string | (() => string | Promise<string>);
  readonly #options: Options;
  readonly #onNotice: StoresOptions["onNotice"];
  readonly #known = new Map<string, WeakRef<Keeper>>();
  /** Those that have listeners, or have had some since they were last looked at. */
  readonly #active = new Set<Keeper>();
  #client: Client | undefined;
  #isRunning = false;
  #isPaused = false;

  /** @param feed The text of `feed.toml`, or a function that fetches it. Never get it from a relay. */
  constructor(feed: string | (() => string | Promise<string>), options: StoresOptions = {}) {
    if (typeof feed !== "string" && typeof feed !== "function")
      throw new TypeError("give the feed file's text, or a function that returns it");
    const known = OPTIONS.filter((name) => !(FOR_CLIENTS_ONLY as readonly string[]).includes(name));
    checkOptions(options, [...known, "onNotice"]);
    const { onNotice, ...rest } = options;
    [this.#feed, this.#options, this.#onNotice] = [feed, rest, onNotice];
  }

  /** The client, once it is open, for its `stats()`. */
  get client(): Client | undefined {
    return this.#client;
  }

  /** The store of a query. The same text gives the same store, so a component can call this as it renders. */
  of(text: string): Store {
    const known = this.#known.get(text)?.deref();
    if (known) return known.store;
    for (const [other, keeper] of this.#known) if (!keeper.deref()) this.#known.delete(other);
    const onDemand = () => {
      this.#active.add(keeper);
      // A framework may listen only for a moment, or leave and come back at once.
      queueMicrotask(() => this.#follow());
    };
    const keeper = new Keeper(text, onDemand, this.#tell);
    this.#known.set(text, new WeakRef(keeper));
    return keeper.store;
  }

  /** Pauses every query, those to come included. See `Client.pause`. */
  pause(): void {
    this.#isPaused = true;
    this.#client?.pause();
  }

  resume(): void {
    this.#isPaused = false;
    this.#client?.resume();
  }

  readonly #tell = (event: Notice): void => queueMicrotask(() => this.#onNotice?.(event));

  /** Has the client follow just the queries that have listeners. */
  #follow(): void {
    const unwanted = [...this.#active].filter((keeper) => !keeper.isWanted);
    unwanted.forEach((keeper) => this.#active.delete(keeper));
    // The new come first, since an edited list of symbols is proven from the one that it replaces.
    if (this.#client) for (const keeper of this.#active) keeper.start(this.#client);
    unwanted.forEach((keeper) => keeper.stop());
    if (this.#isPaused) this.pause();
    if (this.#active.size && !this.#isRunning) void this.#run();
  }

  async #run(): Promise<void> {
    this.#isRunning = true;
    const [options, ended] = [this.#options, new AbortController()];
    whenVisible(() => this.#active.forEach((keeper) => keeper.judge()), ended.signal);
    try {
      const feed = typeof this.#feed === "string" ? this.#feed : this.#feed.call(undefined);
      this.#client = await Client.open(feed, [], { ...options, keepOpen: true });
      this.#follow();
      for await (const event of this.#client) this.#tell(event as Notice);
      throw new Error("the client is closed");
    } catch (error) {
      this.#active.forEach((keeper) =>
        keeper.fail(error instanceof Error ? error : new Error(String(error))),
      );
    }
    this.#client = undefined;
    ended.abort();
    if (!options.signal?.aborted) await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    this.#isRunning = false;
    if (!options.signal?.aborted) this.#follow();
  }
}

// Toolchains look for updates of themselves. A test must reach only this machine.

const { fetch } = globalThis;
globalThis.fetch = (target, options) =>
  ["127.0.0.1", "localhost"].includes(new URL(target.url ?? target, "http://localhost").hostname)
    ? fetch(target, options)
    : Promise.reject(new TypeError("fetch failed"));

# Which libraries are built twice, and why `ring` stays

`cargo tree -d` showed several libraries in two versions, and rustls has deprecated its `ring` provider, because that has no post-quantum key exchange.

## `ring`

Each candidate was built in release mode in an empty crate. The three ran once, side by side, on a busy machine.

| Library | Processor time | Wall time |
|---|---|---|
| ring 0.17.14 | 17 s | 12 s |
| aws-lc-rs 1.20.0 | 80 s | 30 s |
| graviola 0.4.6 | 11 s | 5 s |

All three built with no further tool. aws-lc-rs would add a minute of processor time to every first build of the command, the Rust client and the Python package.
Graviola builds fastest, but it is written only for x86-64 and 64-bit ARM processors with certain extensions, and subscribers choose their own machines.
So `ring` stays, under TLS and the vault, and key files are untouched. Neither candidate's handshakes were timed.

The price is that someone who records TLS today might read it with a quantum computer later. Subscribers' connections hold their queries and public results.
The exchange's own connections use the same provider. If that matters, aws-lc-rs is the one to take.

## Two versions

We choose the versions of `toml`, `nix`, `zstd` and `rand`. The first three need no change of source to share one version.

`rand` stays at 0.9, although other libraries bring 0.10. A program that made the same draws from 300 seeds under both found `StdRng` equal and `SmallRng` different.
We did not find which draw differs. Relays and subscribers use `SmallRng`, so an upgrade could change the run that each of the simulator's seeds stands for.
Make it a change by itself, and record the simulator's misses again.

The other pairs are other libraries' choices: `sha2` 0.10 through openraft, `thiserror` 1 through tokio-socks, `getrandom` 0.2 through ring, `cpufeatures` 0.2 and `syn` 2.

## What `cargo install` builds

It builds neither the simulator nor the tests' libraries. It does build the lab, because `demo`, `up`, `generate` and `bench` use it.
A feature could leave `bench` out, but the default build must have that command, so the feature would save a default install nothing.

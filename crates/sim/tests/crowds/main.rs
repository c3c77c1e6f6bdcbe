//! Crowds in trouble. Each run names its network, transport and bottleneck, and is judged over several seeds.
//!
//! `quick` runs by default. The other cases are the sweep, which `--ignored` runs. See `docs/simulation.md`.

mod audience;
mod known_issues;
mod loss;
mod luck;
mod misses;
mod overload;
mod passing;
mod quick;
mod room;
mod runs;
mod search;
mod shaky;
mod starved;
mod tipping;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

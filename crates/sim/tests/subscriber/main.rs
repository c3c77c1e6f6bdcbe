//! A few subscribers and relays, each test with one trouble. Most run twice: with datagrams, and with streams alone.
#![expect(clippy::duplicate_mod, reason = "the same tests run on each transport")]

mod catch_ups;
mod datagrams;
mod exits;
mod forgers;
mod greed;
mod honest;
mod joins;
mod known_issues;
mod large;
mod lossy;
mod paths;
mod pongs;
mod probation;
mod progress;
mod shared_address;
mod slow_links;
mod storms;
mod strangers;
mod support;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[path = "."]
mod by_datagram {
    const DATAGRAMS: bool = true;

    mod ahead;
    mod archive;
    mod budgets;
    mod edits;
    mod failover;
    mod freshness;
    mod holds;
    mod latest;
    mod liars;
    mod linger;
    mod load;
    mod long_steps;
    mod neighbours;
    mod on_change;
    mod order;
    mod placement;
    mod recording;
    mod refusals;
    mod sources;
    mod timetables;
}

#[path = "."]
mod by_stream {
    const DATAGRAMS: bool = false;

    mod ahead;
    mod archive;
    mod budgets;
    mod edits;
    mod failover;
    mod freshness;
    mod holds;
    mod latest;
    mod liars;
    mod linger;
    mod load;
    mod long_steps;
    mod neighbours;
    mod on_change;
    mod order;
    mod placement;
    mod recording;
    mod refusals;
    mod sources;
    mod timetables;
}

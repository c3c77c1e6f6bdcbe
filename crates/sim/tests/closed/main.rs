//! A closed feed. Most tests run twice: with datagrams, and with streams alone.
#![expect(clippy::duplicate_mod, reason = "the same tests run on each transport")]

mod crowd;
mod issuer;
#[expect(dead_code, reason = "other tests use the rest")]
#[path = "../subscriber/support.rs"]
mod support;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[path = "."]
mod by_datagram {
    const DATAGRAMS: bool = true;

    mod holders;
}

#[path = "."]
mod by_stream {
    const DATAGRAMS: bool = false;

    mod holders;
}

//! A relay on real sockets, between a stand-in exchange and subscribers that verify everything.
//!
//! Epochs end when a test says so, so no test depends on the machine's speed.

mod admission;
mod budgets;
mod datagrams;
mod given_up;
mod memory;
mod overload;
mod panics;
mod peer;
mod serving;
mod shares;
mod source;
mod transports;
mod versions;
mod waits;

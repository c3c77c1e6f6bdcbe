//! Servers and followers on real sockets, with faults between them.

mod history;
mod limits;
mod nonces;
mod relay_list;
mod rig;
mod tree;
mod upstreams;

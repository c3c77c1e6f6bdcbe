//! Servers and followers on real sockets, with faults between them.

mod archive;
mod credentials;
mod given_up;
mod history;
mod kept;
mod limits;
mod nonces;
mod relay_list;
mod restarts;
mod rig;
mod rivals;
mod successors;
mod upstreams;
mod waits;

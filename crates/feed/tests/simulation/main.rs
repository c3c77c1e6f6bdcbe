//! The two state machines on simulated lines, by seed and with no real time.

mod late;
mod lines;
mod net;
mod pieces;
mod rivals;
mod upstreams;
mod world;

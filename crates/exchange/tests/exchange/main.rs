//! Whole exchanges, with real sockets and files, under the faults that they must survive.

mod agreement;
mod backups;
mod clocks;
mod cluster;
mod crowding;
mod disks;
mod distance;
mod doubts;
mod failover;
mod gaps;
mod machine;
mod nonces;
mod operations;
mod platter;
mod power;
mod publishing;
mod pulse;
mod relay;
mod replacement;
mod reports;
mod restores;
mod slow_disks;
mod slow_nodes;
mod streams;
mod upstreams;
mod witness;

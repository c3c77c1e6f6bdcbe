//! Runs the `tickproof` executable as a user would, against real local clusters.

mod support;

mod ageing;
mod archive;
mod backup;
mod bench;
mod changes;
mod clients;
mod clocks;
mod demo;
mod exec;
mod faults;
mod generate;
mod keys;
mod kinds;
mod lies;
mod members;
mod operator;
mod outputs;
mod peers;
mod publish;
mod query;
mod relay;
mod restores;
mod resume;
mod rollbacks;
mod routes;
mod secrets;
mod sites;
mod status;
mod swarm;
mod up;
mod usage;
mod verify;
mod watch;
mod whole_backups;

//! Forest, prover and verifier together, without sockets: honest proofs give exact results, and no lie verifies.

mod damage;
mod exact;
mod freshness;
mod history;
mod keys;
mod lies;
mod oracle;
mod places;
mod properties;
mod random;
mod recordings;
mod rig;
mod sizes;
mod stored;
mod timetables;
mod vectors;
mod verifier;
mod world;

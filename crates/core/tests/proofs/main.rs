//! Forest, prover and verifier together, without sockets: honest proofs give exact results, and no lie verifies.

mod bundles;
mod cousins;
mod damage;
mod exact;
mod freshness;
mod history;
mod keys;
mod ladders;
mod lies;
mod limits;
mod mixtures;
mod old_keys;
mod oracle;
mod places;
mod properties;
mod random;
mod recordings;
mod rig;
mod sizes;
mod starts;
mod stored;
mod timetables;
mod upgrade;
mod vectors;
mod verifier;
mod world;

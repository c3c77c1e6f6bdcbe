//! Forest, prover and verifier together, without sockets: honest proofs give exact results, and no lie verifies.

mod damage;
mod exact;
mod history;
mod keys;
mod lies;
mod oracle;
mod properties;
mod random;
mod sizes;
mod stored;
mod vectors;
mod world;

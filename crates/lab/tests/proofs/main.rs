//! Forest, prover and verifier together, without sockets: honest proofs give exact results, and no lie verifies.

mod exact;
mod oracle;
mod properties;
mod random;
mod world;

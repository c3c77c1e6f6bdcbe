//! Forest, prover and verifier together, without sockets: honest proofs give exact results, and no lie verifies.

mod oracle;
mod random;

//! The stored vectors that need more than the verifier.

mod exchange;
#[allow(dead_code, reason = "shared with the verifier's tests")]
#[path = "../../../core/tests/proofs/history.rs"]
mod history;
mod kinds;
#[allow(dead_code, reason = "shared with the verifier's tests")]
#[path = "../../../core/tests/proofs/random.rs"]
mod random;
#[path = "../../../core/tests/proofs/stored.rs"]
mod stored;
#[allow(dead_code, reason = "shared with the verifier's tests")]
#[path = "../../../core/tests/proofs/world.rs"]
mod world;

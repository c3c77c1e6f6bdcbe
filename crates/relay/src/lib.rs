//! The untrusted relay: answers subscribers' queries with proofs.

pub mod websocket;

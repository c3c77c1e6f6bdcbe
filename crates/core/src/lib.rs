//! Trades, queries, proofs and the verifier, without I/O.

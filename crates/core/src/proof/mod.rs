//! The formats of tree nodes, and the decisions that prover and verifier must make alike.
//!
//! Decoders here run on bytes that are not yet verified, so their arithmetic wraps and never panics.
//! Genuine sums cannot wrap: 2<sup>64</sup> trades of the largest price and size need 192 bits.

pub mod ahead;
pub mod amending;
pub mod bars;
pub mod ladder;
pub mod lane;
pub mod leaf;
pub mod log;
pub mod movers;
pub mod name;
pub mod node;
pub mod packed;
pub mod pass;
pub mod plan;
pub mod quote;
pub mod quoted;
pub mod record;
pub mod schedule;
pub mod stats;
pub mod stretch;
pub mod summary;
pub mod table;
pub mod tile;
pub mod totals;
pub mod words;
pub mod work;

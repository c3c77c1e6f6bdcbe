//! Trades, queries, proofs and the verifier, without I/O.
//!
//! This crate is all that a subscriber trusts. [`proof`] defines the formats and the decisions that prover
//! and verifier share, [`Keyring`] checks signed heads, and [`Subscription`] turns proofs into [`Answer`]s.
//! A [`Verifier`] holds them for one subscriber, and adds order and freshness.
#![forbid(unsafe_code)]

pub mod codec;
pub mod evidence;
mod feed;
pub mod format1;
mod hash;
mod head;
mod keyring;
mod keys;
pub mod merkle;
mod number;
pub mod proof;
pub mod query;
pub mod recording;
mod rejection;
mod series;
mod time_proof;
mod trade;
mod verifier;
mod verify;
mod window;

pub use ethnum::I256;
pub use feed::{Epoch, FORMAT_VERSION, Feed, FeedFile, FeedFileError};
pub use hash::{Digest, Hasher, Tag};
pub use head::{Details, Format, Head, SignedHead, SignedNode};
pub use keyring::{Keyring, SignatureCache, VerifiedHead};
pub use keys::{Delegation, PublicKey, RootKey, Signer};
pub use number::{Decimal, NumberError, Price, Qty};
pub use proof::schedule::Cursor;
pub use query::{Column, Query, QueryError};
pub use rejection::Rejection;
pub use series::Series;
pub use time_proof::{Nonce, TimeProof};
pub use trade::{
    MAX_EPOCH_SYMBOLS, MAX_REFERENCE_BYTES, MAX_SYMBOL_BYTES, MAX_SYMBOLS, Seq, Side, Submission, Symbol,
    Trade, TradeError,
};
pub use verifier::{
    Clock, Event, FRESH_FOR, MS, NEVER, Nanos, Outcome, Progress, QueryId, Refusal, SECOND, Start, Stopwatch,
    Verifier, nanos,
};
pub use window::{Answer, Change, Content, Row, Rows, Subscription, Value};

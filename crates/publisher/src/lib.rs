//! Publishes trades to a tickproof exchange: pipelined, in order and exactly once.
//!
//! ```no_run
//! # async fn example(batch: tickproof_publisher::TradeBatch) -> Result<(), Box<dyn std::error::Error>> {
//! use tickproof_publisher::{Publisher, PublisherFile, Start};
//!
//! let file = PublisherFile::load("publisher.toml".as_ref())?;
//! let (mut publisher, mut acks) = Publisher::open(&file, "monday", Start::New).await?;
//! publisher.send(batch).await?;
//! drop(publisher);
//! while let Some(ack) = acks.next().await? {
//!     println!("{} trades were signed in epoch {}", ack.count, ack.epoch);
//! }
//! # Ok(()) }
//! ```
//!
//! [`link`], [`protocol`] and [`tls`] are what the exchange shares with its publishers.

mod batch;
mod congestion;
mod driver;
mod error;
mod file;
mod fingerprint;
mod limits;
pub mod link;
pub mod protocol;
mod published;
mod publisher;
mod row_notes;
mod search;
mod survey;
mod symbol;
pub mod tls;
mod totals;
mod trail;

pub use batch::TradeBatch;
pub use error::PublishError;
pub use file::PublisherFile;
pub use fingerprint::Fingerprint;
pub use limits::{TradeError, check_trade};
pub use protocol::Ack;
pub use published::{Mismatch, Published};
pub use publisher::{Acks, Publisher, Start};
pub use row_notes::RowNotes;
pub use survey::{Lookalike, Lookalikes, survey};
pub use symbol::{Invisible, Undecodable, check_reference, clean_symbol};
pub use totals::Totals;
pub use trail::Trail;

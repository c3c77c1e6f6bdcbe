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
//! A second run of this fails with [`PublishError::StreamExists`], and [`Start::Resume`] continues the stream. Pass the
//! rows of another program's table through [`RowRules`], as the command and the Python package do.
//!
//! A source that can seek gives [`TradeBatch::set_position`], and starts at [`Publisher::position`].
//!
//! [`amend`] busts and corrects trades that are signed, and [`find_amendments`] finds them by their refs.
//!
//! [`link`], [`protocol`] and [`tls`] are what the exchange shares with its publishers.

mod amend;
mod amendment;
mod batch;
mod beginning;
mod by_ref;
mod congestion;
mod driver;
mod error;
mod extensions;
mod file;
mod fingerprint;
mod kind_codes;
mod limits;
pub mod link;
mod position;
pub mod protocol;
mod published;
mod publisher;
mod refusal;
mod row_notes;
mod row_rules;
mod search;
mod sums;
mod survey;
mod symbol;
pub mod tls;
mod totals;
mod trail;
mod trial;

pub use amend::{AmendError, amend, check_amendments, find_amendments};
pub use amendment::{Amendment, AmendmentError};
pub use batch::TradeBatch;
pub use beginning::Beginning;
pub use by_ref::{AmendmentByRef, Sought};
pub use error::PublishError;
pub use file::PublisherFile;
pub use fingerprint::Fingerprint;
pub use kind_codes::{KindCodes, KindCodesError};
pub use limits::{TradeError, check_trade};
pub use position::{LastPosition, MAX_POSITION_BYTES, Note, Position};
pub use protocol::{Ack, AmendAck, MAX_AMENDMENTS, Unmatched};
pub use published::{Mismatch, Published};
pub use publisher::{Acks, Publisher, Start};
pub use row_notes::RowNotes;
pub use row_rules::{RowError, RowRules, quoted};
pub use sums::Sums;
pub use survey::{look_up, propose, survey};
pub use symbol::{Invisible, Undecodable, check_reference, clean_symbol};
pub use trail::Trail;

//! What the replicated log says.

use std::collections::BTreeSet;
use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tickproof_core::{Epoch, Nonce};
use tickproof_publisher::Note;
use tickproof_publisher::protocol::{Open, Rows};

use crate::agreement::AgreedQuotes;
use crate::ledger::{Change, Keeping, MAX_RECORD_BYTES, ProgressChange, Witnesses};
use crate::member::NodeId;
use crate::register::Seats;
use crate::vault::WrappedKey;

/// One entry of the log. Applying the same entries gives every node the same heads. Logs are stored, so a new kind
/// goes last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// As `AddNoted` with no notes, which is how releases up to 0.5.0 wrote it.
    Add { epoch: Epoch, batches: Vec<Stamped>, nonce_roots: Vec<Nonce> },
    /// Closes and signs the epochs before `until`, but none past the end of a page.
    Seal { until: Epoch },
    /// Gives a publisher's stream a new writer, if `replaces` is still its present one.
    Open { publisher: u64, open: Open, replaces: Option<u64> },
    /// Changes nothing; being committed without `node` is its whole point.
    Boot { node: NodeId, boot: u64 },
    /// Lets the holder of a certificate publish.
    AddPublisher { name: String, id: u64 },
    /// Stops it.
    RevokePublisher { name: String },
    /// The key signs from the open epoch on.
    Rotate(WrappedKey),
    /// The digest of a head that a majority has built. Nodes sign it and those before it, and no other.
    Record { epoch: Epoch, head: [u8; 32] },
    /// Moves to history that was signed and then lost, as a relay holds it: a checkpoint, and the epochs after it.
    TakeBack { checkpoint: Option<Bytes>, epochs: Vec<Bytes> },
    /// Halts the feed until a key later than `serial` signs, since a relay holds another history.
    Fork { serial: u32, reason: String },
    /// Starts format 2 with the next page that has no closed epoch. Earlier epochs are built as they were signed.
    Upgrade,
    /// As `AddPublisher`, in the place of a publisher of this name that a restore has lost.
    ReadmitPublisher { name: String, id: u64 },
    /// Halts the feed until a `Branch`, since the members may have lost entries.
    Halt,
    /// Starts a timeline, and refuses every publisher and these members from then on. The key signs every epoch whose head is
    /// not recorded yet.
    Branch { key: WrappedKey, replaced: BTreeSet<NodeId> },
    /// The open epoch begins a stint that resumed `at` this epoch, unless the newest stint resumed as late.
    Resume { at: Epoch },
    /// Lets publishers give trades a kind.
    EnableKinds,
    /// Lets the operator give publishers the right to amend.
    EnableAmendments,
    /// Gives a publisher that right, until it is revoked.
    AllowAmending { id: u64 },
    /// Adds encoded records to those that the open page will end with, if the feed's amendments still have the
    /// [`version`](crate::ledger::Pending::version) from which the leader made them.
    Amend { publisher: u64, version: u64, records: Bytes },
    /// As `Resume`, but the stint begins with the first epoch whose head is not recorded.
    Restart { at: Epoch },
    /// Says who the witnesses are, if they [may change](Witnesses::change) so.
    Witnesses(Witnesses),
    /// Adds to the open epoch, if that is `epoch`.
    AddNoted { epoch: Epoch, batches: Vec<(Stamped, Note)>, nonce_roots: Vec<Nonce> },
    /// See [`Change`].
    Streams(Change),
    /// Says whose registers count, and begins the log's running hash if it has none.
    Seats(Seats),
    /// Changes what is asked of publishers' progress, from the open epoch on.
    Progress(ProgressChange),
    /// Says that more history is kept outside the members and the witnesses, or given up. Nothing else permits deletion.
    Kept(Keeping),
    /// As `Record`, with the [digest](tickproof_forest::Draft::quotes_digest) of the quotes that a majority has derived for
    /// each of those epochs, where there is one. Nodes sign no other quotes.
    RecordQuoted { epoch: Epoch, head: [u8; 32], quotes: AgreedQuotes },
}

/// A publisher's batch with its exchange time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stamped {
    pub(crate) time_ns: u64,
    pub(crate) writer: u64,
    pub(crate) rows: Rows,
}

/// What applying a command did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    Done,
    /// Nothing, for this reason.
    Refused(String),
}

impl Command {
    /// The size of the parts that can be large.
    pub(crate) fn payload_bytes(&self) -> usize {
        match self {
            Self::Add { batches, nonce_roots, .. } => {
                let trades: usize = batches.iter().map(|batch| batch.rows.trades.len()).sum();
                trades + size_of_val(batches.as_slice()) + size_of_val(nonce_roots.as_slice())
            }
            Self::AddNoted { batches, nonce_roots, .. } => {
                let bytes: usize =
                    batches.iter().map(|(it, note)| it.rows.trades.len() + note.position_bytes()).sum();
                bytes + size_of_val(batches.as_slice()) + size_of_val(nonce_roots.as_slice())
            }
            Self::TakeBack { checkpoint, epochs } => checkpoint.iter().chain(epochs).map(Bytes::len).sum(),
            Self::Amend { records, .. } => records.len(),
            Self::Streams(Change::Restore { findings, .. }) => findings.len() * MAX_RECORD_BYTES,
            _ => 0,
        }
    }
}

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Add { epoch, batches, .. } => write!(f, "{} batches for epoch {epoch}", batches.len()),
            Self::AddNoted { epoch, batches, .. } => write!(f, "{} batches for epoch {epoch}", batches.len()),
            Self::TakeBack { .. } => f.write_str("history from a relay"),
            Self::Amend { records, .. } => write!(f, "{} bytes of amendments", records.len()),
            Self::Streams(_) => f.write_str("records of streams"),
            other => write!(f, "{other:?}"),
        }
    }
}

impl From<Result<(), String>> for Outcome {
    fn from(result: Result<(), String>) -> Self {
        result.map_or_else(Self::Refused, |()| Self::Done)
    }
}

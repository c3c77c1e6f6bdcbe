//! Proof that a head was signed after a subscriber made a nonce.

use crate::codec::{Encoded, Malformed, Reader};
use crate::merkle::{Path, Step};
use crate::{Details, Digest, Epoch, Feed, Keyring, Rejection, SignedHead, VerifiedHead};

/// 32 fresh random bytes, or the root of a batch of nonces.
pub type Nonce = Digest;

/// For how many epochs a relay may use a costly proof again.
const REUSED_FOR_EPOCHS: u64 = 32;
/// How far a healthy relay may be behind the answer to a nonce.
const RELAY_LAG_NS: u64 = 1_000_000_000;

/// How a [marker](TimeProof::marker) starts.
const MARKER: [u8; 24] = [0xfe; 24];

/// Shows which epoch was current when a nonce reached the exchange.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TimeProof {
    /// That epoch's head.
    pub head: SignedHead,
    /// Its details, which hold the root of its nonces.
    pub details: Details,
    /// From the nonce to that root.
    pub path: Path,
}

impl TimeProof {
    /// The head, if it commits to `nonce`.
    pub fn verify(&self, keyring: &mut Keyring, nonce: Nonce) -> Result<VerifiedHead, Rejection> {
        if self.details.digest() != self.head.head.details {
            return Err(Rejection::WrongRoot);
        }
        if self.path.root(nonce) != self.details.nonces {
            return Err(Rejection::WrongNonce);
        }
        keyring.verify(&self.head)
    }

    /// How many epochs before the present a new query's updates may have been signed.
    pub fn leeway(feed: &Feed) -> u64 {
        REUSED_FOR_EPOCHS + RELAY_LAG_NS / feed.epoch_ns
    }

    /// Says that the exchange [`resumed`](crate::Stint::resumed) at this epoch. For the [leeway](Self::leeway) after that,
    /// it pairs each root of nonces with this, so that no path can leave it out.
    pub fn marker(resumed: Epoch) -> Digest {
        let mut marker = [MARKER[0]; 32];
        marker[MARKER.len()..].copy_from_slice(&resumed.0.to_le_bytes());
        Digest(marker)
    }

    /// The epoch that `node` names, if it is a [marker](Self::marker).
    pub fn read_marker(node: &Digest) -> Option<Epoch> {
        Some(Epoch(u64::from_le_bytes(*node.0.strip_prefix(&MARKER)?.first_chunk()?)))
    }

    /// By its markers, the epoch before which a signature may be of a history that has just been lost. A relay can only
    /// make that later.
    pub fn resumed(&self) -> Epoch {
        let marked =
            self.path.0.iter().filter_map(|(Step::Left(node) | Step::Right(node))| Self::read_marker(node));
        marked.max().unwrap_or_default().min(self.head.head.epoch)
    }

    /// Turns the proof for a batch's root into the proof for the member that `inner` starts at.
    pub fn nested(&self, mut inner: Path) -> Self {
        inner.0.extend_from_slice(&self.path.0);
        Self { path: inner, ..*self }
    }
}

impl Encoded for TimeProof {
    fn encode(&self, out: &mut Vec<u8>) {
        self.head.encode(out);
        self.details.encode(out);
        self.path.encode(out);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self {
            head: SignedHead::decode(reader)?,
            details: Details::decode(reader)?,
            path: Path::decode(reader)?,
        })
    }
}

//! The exchange's signed word on who its members are, and where its feed comes from.

use tickproof_core::{Delegation, Digest, Feed, Keyring, Rejection, SignedNode, Signer, Tag};

use super::codec::{Field, fields};
use crate::newest::Notice;

/// The exchange's machines, as of one entry of its log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lineup {
    /// That entry.
    pub place: Place,
    /// The members that vote.
    pub members: Vec<Seat>,
    /// What feeds the listed relays.
    pub upstreams: Vec<String>,
}

/// An entry of the exchange's log. Later entries are greater, across restores too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    /// The term of its writer.
    pub term: u64,
    /// That member's number.
    pub leader: u64,
    /// Where it is in the log.
    pub index: u64,
}

/// One member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seat {
    /// Its number.
    pub id: u64,
    /// Its TLS port.
    pub address: String,
    /// Its feed.
    pub feed: String,
}

/// A [`Lineup`] under the key that signs the heads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedLineup {
    /// What is signed.
    pub lineup: Lineup,
    delegation: Delegation,
    signed: SignedNode,
}

impl Lineup {
    /// Signs it.
    pub fn sign(self, feed: &Feed, signer: &Signer) -> SignedLineup {
        let delegation = *signer.delegation();
        let signed = signer.sign_node(feed, delegation.first, &self.digest());
        SignedLineup { lineup: self, delegation, signed }
    }

    fn digest(&self) -> Digest {
        Digest::of(Tag::Lineup, &self.bytes())
    }
}

impl SignedLineup {
    /// The serial of its key.
    pub fn serial(&self) -> u32 {
        self.signed.serial
    }

    /// Whether some key of this feed has signed it.
    pub fn is_genuine(&self, feed: &Feed) -> bool {
        self.verify(Keyring::new(*feed, 0)).is_ok()
    }
}

impl Notice for SignedLineup {
    const FILE: &str = "lineup.bin";
    const MAGIC: &[u8] = b"TPM1";

    fn rank(&self) -> impl Ord {
        (self.serial(), self.lineup.place)
    }

    fn verify(&self, mut keyring: Keyring) -> Result<(), Rejection> {
        keyring.admit(&self.delegation)?;
        keyring.verify_node(&self.signed, &self.lineup.digest())
    }
}

fields!(Lineup: place, members, upstreams);
fields!(Place: term, leader, index);
fields!(Seat: id, address, feed);
fields!(SignedLineup: lineup, delegation, signed);

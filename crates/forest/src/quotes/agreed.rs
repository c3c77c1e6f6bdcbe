//! What an exchange's members compare of an edge's quotes and movers before any of them signs those.
//!
//! The salt comes from the head's signature, which does not exist yet. So they compare all that the salted tree and the
//! statements are made from. See `journal/agreeing-on-quotes.md`.

use std::sync::Arc;

use tickproof_core::codec::Encoded;
use tickproof_core::proof::quoted::Statement;
use tickproof_core::{Digest, Hasher, Stint, Tag};

use super::{Attestation, Quoting, Unsalted};
use crate::Draft;

/// Which quotes may be signed with a head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Permit {
    /// The signer is the only one who builds this feed.
    Any,
    /// Those with this [digest](Draft::quotes_digest).
    Only(Digest),
    None,
}

impl Draft {
    /// Stands for its quotes and its movers, if this node has derived those.
    pub fn quotes_digest(&self) -> Option<Digest> {
        let quotes = self.quotes.as_ref()?;
        Some(quotes.digest_with(&self.details.body, &quotes.statement(&self.head), &quotes.stint))
    }

    /// Has quotes signed with it only if they have the digest on which the members have `agreed`.
    pub fn agreeing_with(self, agreed: Option<Digest>) -> Self {
        Self { permit: agreed.map_or(Permit::None, Permit::Only), ..self }
    }

    /// Changes its quotes as a fault of memory would, for tests.
    #[doc(hidden)]
    pub fn misquote(&mut self, damages_movers: bool) {
        if let Some(quotes) = self.quotes.as_mut().map(Arc::make_mut) {
            match damages_movers {
                true => quotes.movers.bound ^= 1,
                false => quotes.digests[0].0[0] ^= 1,
            }
        }
    }
}

impl Permit {
    /// Judges what was really signed for the epoch with this `body`, so that a fault since the members compared shows too.
    pub fn check(self, body: &Digest, quotes: &Unsalted, signed: &Attestation) -> Result<(), Quoting> {
        let (statement, stint) = signed.said();
        match self {
            Self::Any => Ok(()),
            Self::Only(agreed) if agreed == quotes.digest_with(body, statement, stint) => Ok(()),
            Self::Only(_) => Err(Quoting::Differing),
            Self::None => Err(Quoting::Unsigned),
        }
    }
}

impl Unsalted {
    fn digest_with(&self, body: &Digest, statement: &Statement, stint: &Stint) -> Digest {
        let mut hasher = Hasher::new(Tag::Statement);
        hasher.put(&body.0).put(&stint.stamp().unwrap_or_default().0).put(&checksum(&self.digests));
        hasher.put(&Statement { salt: None, ..statement.clone() }.to_bytes()).finish()
    }
}

/// Members are faulty and not hostile, and these are hashes already. SHA-256 over all of them would delay each head of a wide
/// market by a millisecond. Every step is one to one, so no change to a single slot goes unnoticed.
fn checksum(digests: &[Digest]) -> [u8; 32] {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let mut sums = [digests.len() as u64; 4];
    for digest in digests {
        for (sum, word) in sums.iter_mut().zip(digest.0.as_chunks().0) {
            let mixed = (*sum ^ u64::from_le_bytes(*word)).wrapping_mul(ODD);
            *sum = (mixed ^ mixed >> 32).wrapping_mul(ODD);
        }
    }
    *sums.map(u64::to_le_bytes).as_flattened().as_array().expect("four words make a digest")
}

#[test]
fn a_checksum_changes_with_any_bit_and_with_the_order() {
    let digests = [1, 2, 3].map(|byte| Digest::of(Tag::Quote, &[byte]));
    let flipped = (0..3 * 256).map(|bit| {
        let mut digests = digests;
        digests[bit / 256].0[bit % 256 / 8] ^= 1 << (bit % 8);
        digests
    });
    let all = flipped.chain([digests, [digests[1], digests[0], digests[2]]]);
    assert_eq!(std::collections::BTreeSet::from_iter(all.map(|it| checksum(&it))).len(), 3 * 256 + 2);
}

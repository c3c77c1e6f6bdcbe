//! Offers under the exchange's signing key or the root key. A witness that lies can withhold these, but make none up.

use tickproof_core::{Delegation, Digest, Feed, Keyring, RootKey, SignedNode, Signer, Tag, Timeline};

use super::rules::{Change, Mark, Offer, Register, Term};
use crate::wire::{Field, fields, variants};

/// The start of the root key's message. No tag of the proof format is a letter, so it cannot pass for a delegation.
const CLOSING: &[u8] = b"tickproof register closing 1\0";

/// An offer with its signature, not yet checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedOffer {
    offer: Offer,
    author: Author,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Author {
    Member(Delegation, SignedNode),
    Operator([u8; 64]),
}

impl SignedOffer {
    /// A member's offer in Raft's term `number`, and in the timeline of its key.
    pub fn new(feed: &Feed, signer: &Signer, (number, leader): (u64, u64), change: Option<Change>) -> Self {
        let delegation = *signer.delegation();
        let term = Term { timeline: Timeline::of(delegation.serial), number, leader };
        let offer = Offer { term, serial: delegation.serial, change };
        let signed = signer.sign_node(feed, delegation.first, &digest(&offer));
        Self { offer, author: Author::Member(delegation, signed) }
    }

    /// The operator's order that nothing more be marked or confirmed in this timeline, or in any before it.
    pub fn closing(feed: &Feed, root: &RootKey, timeline: Timeline) -> Self {
        let offer = Offer { term: Term::closing(timeline), serial: u32::MAX, change: None };
        Self { author: Author::Operator(root.sign(&closing_message(feed, &offer))), offer }
    }

    /// Whether it was signed as it stands. `keyring` only spares a second check of a delegation.
    pub(super) fn is_genuine(&self, keyring: &mut Keyring) -> bool {
        let (offer, feed) = (&self.offer, *keyring.feed());
        match &self.author {
            // The copy forgets that it has seen this key, since a mark under the key before still counts.
            Author::Member(delegation, signed) => {
                signed.serial == offer.serial
                    && Timeline::of(offer.serial) == offer.term.timeline
                    && keyring.admit(delegation).is_ok()
                    && keyring.clone().verify_node(signed, &digest(offer)).is_ok()
            }
            Author::Operator(signature) => {
                feed.root_key.verify(&closing_message(&feed, offer), signature).is_ok()
            }
        }
    }
}

impl AsRef<Offer> for SignedOffer {
    fn as_ref(&self) -> &Offer {
        &self.offer
    }
}

fn digest(offer: &Offer) -> Digest {
    Digest::of(Tag::Offer, &offer.bytes())
}

fn closing_message(feed: &Feed, offer: &Offer) -> Vec<u8> {
    [CLOSING, &feed.id.0, &offer.bytes()].concat()
}

fields!(Timeline: 0);
fields!(Term: timeline, number, leader);
fields!(Mark: term, index, hash);
fields!(Change: index, hash, replaces);
fields!(Offer: term, serial, change);
variants!(Author: 0 Member(delegation, signed), 1 Operator(signature));
fields!(SignedOffer: offer, author);
fields!(Register<SignedOffer>: identity, term, mark);

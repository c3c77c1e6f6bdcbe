//! What a member tells the operator's relays that they may delete, and what the archive says that it holds.

use std::ops::Range;

use tickproof_core::{Delegation, Digest, Epoch, Feed, Keyring, Rejection, SignedNode, Signer, Tag};
use tickproof_forest::{FileId, Kept};

use super::codec::{Field, fields};
use super::credentials::{Attestation, Certificate, Credentials};

/// What the exchange's log says is [kept](Kept), and whom that binds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Keepers {
    /// What they go by.
    pub kept: Kept,
    /// Their endpoints. An upstream or a listed relay that is not among them goes by its retention alone.
    pub witnesses: Vec<String>,
}

/// When the newest credentials for an address were issued.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Issue {
    pub address: String,
    pub issued_ms: u64,
}

/// Those under the key that signs the heads, so that nothing between a witness and the members can make it delete.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedKept {
    pub(crate) keepers: Keepers,
    /// Only on a closed feed. Few relays call a witness, so it would not learn that their earlier credentials are void.
    pub(crate) issues: Vec<Issue>,
    /// The first epoch that its member had not signed.
    pub(crate) as_of: Epoch,
    delegation: Delegation,
    signed: SignedNode,
}

fn digest(keepers: &Keepers, issues: &impl Field, as_of: Epoch) -> Digest {
    Digest::of(Tag::Kept, &[as_of.bytes(), keepers.bytes(), issues.bytes()].concat())
}

impl SignedKept {
    pub(crate) fn sign(
        feed: &Feed,
        signer: &Signer,
        keepers: Keepers,
        issues: Vec<Issue>,
        as_of: Epoch,
    ) -> Self {
        let delegation = *signer.delegation();
        let signed = signer.sign_node(feed, delegation.first, &digest(&keepers, &issues, as_of));
        Self { keepers, issues, as_of, delegation, signed }
    }

    /// Orders them. An earlier key may have leaked, so it outranks no later one.
    pub(crate) fn rank(&self) -> (u32, Epoch) {
        (self.signed.serial, self.as_of)
    }

    /// Checks that the key with this `serial` has signed it, or a later one.
    pub(crate) fn verify(&self, feed: Feed, serial: u32) -> Result<(), Rejection> {
        let mut keyring = Keyring::new(feed, serial);
        keyring.admit(&self.delegation)?;
        keyring.verify_node(&self.signed, &digest(&self.keepers, &self.issues, self.as_of))
    }
}

/// The history that a relay has on its disk. Each file is proven by hashes, or across a gap on a member's signed word.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holdings {
    /// Whether it never deletes any.
    pub is_archive: bool,
    /// This covers the pages before this one.
    pub end: u64,
    /// The digest of the last head of those, which says what history they are of, unless its file is absent.
    pub head: Option<Digest>,
    /// The runs of their files that it lacks.
    pub lacked: Vec<Range<FileId>>,
}

/// That, signed together with a challenge, so that nothing else at the relay's address can answer in its place.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedHoldings {
    pub(crate) holdings: Holdings,
    /// A relay without credentials gives none.
    attestation: Option<Attestation>,
}

fn statement(challenge: &Digest, holdings: &Holdings) -> Vec<u8> {
    Digest::of(Tag::Kept, &[challenge.bytes(), holdings.bytes()].concat()).bytes()
}

impl SignedHoldings {
    pub(crate) fn give(holdings: Holdings, challenge: &Digest, credentials: Option<&Credentials>) -> Self {
        Self { attestation: credentials.map(|it| it.attest(&statement(challenge, &holdings))), holdings }
    }

    /// The genuine certificate whose holder gave it for this challenge.
    pub(crate) fn author(&self, feed: &Feed, challenge: &Digest) -> Option<&Certificate> {
        self.attestation.as_ref()?.author(feed, &statement(challenge, &self.holdings))
    }
}

fields!(Kept: page, owed);
fields!(Keepers: kept, witnesses);
fields!(Issue: address, issued_ms);
fields!(SignedKept: keepers, issues, as_of, delegation, signed);
fields!(Holdings: is_archive, end, head, lacked);
fields!(SignedHoldings: holdings, attestation);

#[cfg(test)]
mod tests {
    use tickproof_core::{PublicKey, RootKey};

    use super::*;
    use crate::Holder;

    fn feed(root: &RootKey) -> Feed {
        Feed { id: Digest::default(), root_key: root.public(), genesis_ns: 0, epoch_ns: 1 }
    }

    #[test]
    fn only_the_present_key_or_a_later_one_lets_a_witness_delete() {
        let [root, other] = [1, 2].map(|byte| RootKey::new(&[byte; 32]));
        let sign = |root: &RootKey, serial| {
            let grant = root.delegate(&feed(root), serial, PublicKey::of(&[3; 32]), Epoch(0), Epoch::MAX);
            let keepers = Keepers { kept: Kept { page: 5, owed: 5 }, witnesses: vec!["a:1".into()] };
            SignedKept::sign(
                &feed(root),
                &Signer::new(&[3; 32], grant).unwrap(),
                keepers,
                Vec::new(),
                Epoch(200),
            )
        };
        let counts = |word: SignedKept| word.verify(feed(&root), 2).is_ok();
        assert_eq!([1, 2, 3].map(|serial| counts(sign(&root, serial))), [false, true, true]);
        assert!(!counts(sign(&other, 2)));
        let edits: [fn(&mut SignedKept); 5] = [
            |it| it.keepers.kept.page += 1,
            |it| it.keepers.kept.owed += 1,
            |it| it.keepers.witnesses.clear(),
            |it| it.issues.push(Issue { address: "a:1".into(), issued_ms: 1 }),
            |it| it.as_of.0 += 1,
        ];
        for edit in edits {
            let mut word = sign(&root, 2);
            edit(&mut word);
            assert!(!counts(word));
        }
    }

    #[test]
    fn holdings_have_an_author_only_as_they_were_given() {
        let (root, challenge) = (RootKey::new(&[1; 32]), Digest([2; 32]));
        let credentials = Credentials::issue(&feed(&root), &root, "a:1", Holder::Operator, 1);
        let holdings = Holdings { is_archive: true, end: 7, head: None, lacked: Vec::new() };
        let mut signed = SignedHoldings::give(holdings, &challenge, Some(&credentials));
        assert_eq!(signed.author(&feed(&root), &challenge).unwrap().address, "a:1");
        assert_eq!(signed.author(&feed(&root), &Digest([3; 32])), None);
        signed.holdings.end += 1;
        assert_eq!(signed.author(&feed(&root), &challenge), None);
    }
}

//! What a relay tells a cold start, signed so that nothing else at its address can answer in its place.

use tickproof_core::{Digest, Feed};

use super::codec::{Field, KeyedHead, fields};
use super::credentials::{Attestation, Certificate, Credentials};

/// What a relay knows of the feed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Knowledge {
    /// Whether its folder began empty, and has yet to see the feed move.
    pub is_new: bool,
    /// The newest head that it has checked.
    pub newest: Option<KeyedHead>,
}

/// That, in answer to a challenge.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Testimony {
    /// What the relay says.
    pub knowledge: Knowledge,
    /// A relay without credentials gives none.
    attestation: Option<Attestation>,
}

fn statement(challenge: &Digest, knowledge: &Knowledge) -> Vec<u8> {
    [challenge.bytes(), knowledge.bytes()].concat()
}

impl Testimony {
    pub(crate) fn give(knowledge: Knowledge, challenge: &Digest, credentials: Option<&Credentials>) -> Self {
        Self { attestation: credentials.map(|it| it.attest(&statement(challenge, &knowledge))), knowledge }
    }

    /// The genuine certificate whose holder gave it for this challenge.
    pub(crate) fn author(&self, feed: &Feed, challenge: &Digest) -> Option<&Certificate> {
        self.attestation.as_ref()?.author(feed, &statement(challenge, &self.knowledge))
    }
}

fields!(Knowledge: is_new, newest);
fields!(Testimony: knowledge, attestation);

#[test]
fn it_has_an_author_only_as_it_was_given() {
    use super::credentials::Holder;

    let root = tickproof_core::RootKey::new(&[1; 32]);
    let feed = Feed { id: Digest::default(), root_key: root.public(), genesis_ns: 0, epoch_ns: 1 };
    let (challenge, knowledge) = (Digest([2; 32]), Knowledge { is_new: true, newest: None });
    let give = |credentials| Testimony::give(knowledge.clone(), &challenge, Some(&credentials));
    let mut testimony = give(Credentials::issue(&feed, &root, "a:1", Holder::Operator, 1));
    assert_eq!(testimony.author(&feed, &challenge).unwrap().address, "a:1");
    assert_eq!(testimony.author(&feed, &Digest([3; 32])), None);
    testimony.knowledge.is_new = false;
    assert_eq!(testimony.author(&feed, &challenge), None);
    assert_eq!(give(Credentials::of_member("a:1", &[0; 32])).author(&feed, &challenge), None);
}

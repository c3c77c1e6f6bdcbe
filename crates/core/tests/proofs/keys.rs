//! Heads, delegations and time proofs that the exchange did not make, or not for this purpose.

use tickproof_core::codec::Encoded;
use tickproof_core::merkle::Path;
use tickproof_core::{
    Delegation, Digest, Epoch, Feed, Head, Keyring, PublicKey, Rejection, RootKey, SignedHead, Signer,
    TimeProof,
};
use tickproof_forest::Body;
use tickproof_forest::Tree;

use crate::damage::damaged;
use crate::random::feed;
use crate::world::{World, signer};

fn head(signer: &Signer, feed: &Feed, epoch: u64) -> SignedHead {
    signer.sign(feed, Head { epoch: Epoch(epoch), serial: signer.delegation().serial, ..Head::default() })
}

fn trusting(signers: &[&Signer]) -> Keyring {
    let mut keyring = Keyring::new(feed(), 0);
    signers.iter().for_each(|signer| keyring.admit(signer.delegation()).unwrap());
    keyring
}

#[test]
fn a_key_signs_only_its_span() {
    let key = signer(&feed(), 1, Epoch(10), Epoch(20));
    for epoch in [9, 10, 20, 21] {
        let expected =
            if (10..=20).contains(&epoch) { None } else { Some(Rejection::KeyOutsideSpan(1, Epoch(epoch))) };
        assert_eq!(trusting(&[&key]).verify(&head(&key, &feed(), epoch)).err(), expected);
    }
}

#[test]
fn only_a_verified_head_of_a_later_key_retires_a_key() {
    let [old, new] = [1, 2].map(|serial| signer(&feed(), serial, Epoch(0), Epoch::MAX));
    let mut keyring = trusting(&[&old, &new]);
    let forged = SignedHead { signature: head(&old, &feed(), 5).signature, ..head(&new, &feed(), 5) };
    assert_eq!(keyring.verify(&forged), Err(Rejection::BadSignature));
    keyring.verify(&head(&old, &feed(), 5)).unwrap();
    keyring.verify(&head(&new, &feed(), 6)).unwrap();
    assert_eq!(keyring.verify(&head(&old, &feed(), 7)), Err(Rejection::RetiredKey(1)));
    assert_eq!(Keyring::new(feed(), 2).admit(old.delegation()), Err(Rejection::RetiredKey(1)));
}

#[test]
fn old_delegations_cannot_crowd_out_the_current_one() {
    let keys = Vec::from_iter((1..=40).rev().map(|serial| signer(&feed(), serial, Epoch(0), Epoch::MAX)));
    trusting(&Vec::from_iter(&keys)).verify(&head(&keys[0], &feed(), 5)).unwrap();
}

#[test]
fn signatures_bind_the_feed_and_its_grid() {
    let key = signer(&feed(), 1, Epoch(0), Epoch::MAX);
    for other in [
        Feed { id: Digest([2; 32]), ..feed() },
        Feed { genesis_ns: feed().genesis_ns - feed().epoch_ns, ..feed() },
        Feed { epoch_ns: feed().epoch_ns / 2, ..feed() },
    ] {
        assert_eq!(trusting(&[&key]).verify(&head(&key, &other, 5)), Err(Rejection::BadSignature));
        let delegation = *signer(&other, 1, Epoch(0), Epoch::MAX).delegation();
        assert_eq!(trusting(&[]).admit(&delegation), Err(Rejection::BadSignature));
    }
    let own_grant =
        RootKey::new(&[1; 32]).delegate(&feed(), 2, PublicKey::of(&[1; 32]), Epoch(0), Epoch::MAX);
    assert_eq!(trusting(&[&key]).admit(&own_grant), Err(Rejection::BadSignature));
}

#[test]
fn every_bit_of_a_delegation_a_head_and_a_time_proof_is_checked_with_a_warm_cache() {
    let (key, nonces) = (signer(&feed(), 1, Epoch(0), Epoch::MAX), [1, 2, 3].map(|byte| Digest([byte; 32])));
    let view = World::new(&[], 3).views[2].extend(Body::default(), nonces.to_vec(), &key).unwrap();
    let proof = view.time_proof(&nonces[1]).unwrap();
    let mut keyring = Keyring::new(feed(), 0).sharing(Default::default());
    keyring.admit(key.delegation()).unwrap();
    proof.verify(&mut keyring, nonces[1]).unwrap();

    fn all_fail<T: Encoded>(genuine: &T, mut verifies: impl FnMut(&T) -> bool) {
        let genuine = genuine.to_bytes();
        for bytes in damaged(&genuine, 8) {
            assert!(!T::from_bytes(&bytes).is_ok_and(|value| verifies(&value)), "{bytes:?}");
        }
    }
    all_fail(key.delegation(), |delegation: &Delegation| keyring.admit(delegation).is_ok());
    all_fail(&proof.head, |head: &SignedHead| keyring.verify(head).is_ok());
    all_fail(&proof, |proof: &TimeProof| proof.verify(&mut keyring, nonces[1]).is_ok());
    proof.verify(&mut keyring, nonces[1]).unwrap();
}

#[test]
fn a_time_proof_holds_for_its_own_nonce_and_epoch_alone() {
    let (key, nonces) = (signer(&feed(), 1, Epoch(0), Epoch::MAX), [1, 2, 3].map(|byte| Digest([byte; 32])));
    let (world, batch) = (World::new(&[], 3), Tree::new(nonces));
    let view = world.views[2].extend(Body::default(), vec![batch.root()], &key).unwrap();
    let proof = view.time_proof(&batch.root()).unwrap().nested(batch.path(2));
    let keyring = &mut trusting(&[&key]);
    assert_eq!(proof.verify(keyring, nonces[2]).unwrap().epoch(), Epoch(3));
    assert_eq!(proof.verify(keyring, nonces[1]), Err(Rejection::WrongNonce));
    assert_eq!(
        TimeProof { path: Path::default(), ..proof }.verify(keyring, nonces[2]),
        Err(Rejection::WrongNonce)
    );

    // An older head would make old results look fresh.
    let older = world.views[1].latest().unwrap();
    assert_eq!(
        TimeProof { head: older.head, ..proof.clone() }.verify(keyring, nonces[2]),
        Err(Rejection::WrongRoot)
    );
    let backdated = TimeProof { head: older.head, details: older.details, ..proof };
    assert_eq!(backdated.verify(keyring, nonces[2]), Err(Rejection::WrongNonce));
    // A batch that repeats its odd last member is another batch.
    assert_ne!(Tree::new([nonces[0], nonces[1], nonces[2], nonces[2]]).root(), batch.root());
}

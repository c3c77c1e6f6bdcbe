//! A relay takes an epoch, a checkpoint or a history file from another only if no byte of it was changed.
#![no_main]

use std::sync::Arc;

use arbitrary::Arbitrary;
use tickproof_core::codec::Encoded;
use tickproof_core::{Epoch, Keyring};
use tickproof_forest::{Attestation, Checkpoint, FileId, Forest, Kind, Retention, SignedEpoch};
use tickproof_fuzz::{EPOCHS, Edit, SCENE, edited};

#[derive(Arbitrary, Debug)]
enum Target {
    Epoch,
    Body,
    Attestation,
    Checkpoint,
    File { trades: bool },
}

libfuzzer_sys::fuzz_target!(|input: (Target, u8, Vec<Edit>)| {
    let ((world, _), (target, epoch, edits)) = (&*SCENE, input);
    let epoch = 32 + u64::from(epoch) % (EPOCHS - 32);
    let (before, view) = (&world.views[epoch as usize - 1], &world.views[epoch as usize]);
    let (genuine, keyring) = (view.epoch(Epoch(epoch)).unwrap(), &mut Keyring::new(world.feed, 0));
    let mut follow = |signed: SignedEpoch| {
        assert_eq!(signed.check(keyring).is_ok(), signed == *genuine);
        assert_eq!(signed == *genuine, before.follow(Arc::new(signed), keyring).is_ok());
    };
    match target {
        Target::Epoch => {
            if let Ok(signed) = SignedEpoch::from_bytes(&edited(&genuine.to_bytes(), &edits)) {
                follow(SignedEpoch { attestation: genuine.attestation.clone(), ..signed });
            }
        }
        Target::Attestation => {
            let bytes = genuine.attestation.as_deref().map(Attestation::to_bytes).unwrap_or_default();
            if let Ok(attestation) = Attestation::from_bytes(&edited(&bytes, &edits)) {
                follow(SignedEpoch { attestation: Some(Arc::new(attestation)), ..(*genuine).clone() });
            }
        }
        Target::Body => {
            follow(SignedEpoch { body: edited(genuine.body.bytes(), &edits).into(), ..(*genuine).clone() })
        }
        Target::Checkpoint => {
            let genuine = view.checkpoint().unwrap();
            if let Ok(checkpoint) = Checkpoint::from_bytes(&edited(&genuine.to_bytes(), &edits)) {
                let dir = tempfile::tempdir().unwrap();
                let restored = Forest::restore(dir.path(), Retention::FOR_EVER, &checkpoint, keyring);
                assert_eq!(restored.is_ok(), checkpoint == genuine);
            }
        }
        Target::File { trades } => {
            let id = FileId { kind: if trades { Kind::Trades } else { Kind::Page }, page: epoch / 32 - 1 };
            let genuine = view.archive().export(id).unwrap();
            let bytes = edited(&genuine, &edits);
            assert!(bytes == genuine || view.archive().import(view, id, &bytes).is_err());
        }
    }
});

//! No cursor that a subscriber sends makes the prover panic or go round in circles.
#![no_main]

use tickproof_core::{Cursor, Epoch};
use tickproof_forest::{Packing, Prover, Stream};
use tickproof_fuzz::{EPOCHS, SCENE};

/// A query, two epochs, the siblings if lanes are held, the route of a prefix, and three heads.
type Input = (u8, [(bool, u8); 2], Option<u8>, Option<bool>, [u8; 3]);

libfuzzer_sys::fuzz_target!(|input: Input| {
    let ((world, queries), (query, epochs, held, by_board, heads)) = (&*SCENE, input);
    let [first, known] =
        epochs.map(|(far, epoch)| Epoch(if far { Epoch::MAX.0 - u64::from(epoch) } else { epoch.into() }));
    let plan = world.subscribe(&queries[usize::from(query)], 0).stream.plan().clone();
    let cursor = Cursor {
        stretch: None,
        first,
        known,
        held: held.is_some(),
        siblings: held.unwrap_or(0).into(),
        stints_since: None,
        by_board,
    };
    let Ok(mut stream) = Stream::new(plan, cursor) else { return };
    let prover = &mut Prover::default();
    // A relay proves against older heads too, when it does so in the background.
    for view in heads.map(|head| &world.views[usize::from(head) % EPOCHS as usize]) {
        let before = stream.cursor().known;
        let packing = Packing { budget_bytes: 1000, delegation: false };
        let packed = prover.bundle(view, [(0, &mut stream)], packing, &mut Vec::new());
        assert_eq!(packed.failed, []);
        assert_eq!(packed.updates > 0, stream.cursor().known > before);
    }
});

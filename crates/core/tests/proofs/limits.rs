//! Each limit takes its last allowed value and refuses the next, and each value reads back as it was written.

use std::sync::Arc;

use tickproof_core::codec::{Encoded, Put, Reader};
use tickproof_core::evidence::split_frame;
use tickproof_core::format1::LaneLabel;
use tickproof_core::merkle::{MAX_PATH_STEPS, Path, Step, read_paths};
use tickproof_core::proof::node::EpochLabel;
use tickproof_core::proof::stats::{Scale, Sums};
use tickproof_core::{Cursor, Digest, Epoch, Feed, FeedFile, Head, Keyring, Rejection, SignatureCache};

use crate::random::feed;
use crate::world::signer;

#[test]
fn a_frame_a_path_and_an_epoch_have_a_limit() {
    assert_eq!(split_frame(&[2, 7, 8], 2), Ok(Some((&[7, 8][..], 3))));
    assert!(split_frame(&[2, 7, 8], 1).is_err());
    for (steps, is_allowed) in [(MAX_PATH_STEPS, true), (MAX_PATH_STEPS + 1, false)] {
        let path = Path(
            [Step::Left(Digest([1; 32])), Step::Right(Digest([2; 32]))]
                .into_iter()
                .cycle()
                .take(steps)
                .collect(),
        );
        assert_eq!(Path::from_bytes(&path.to_bytes()).ok(), Some(path).filter(|_| is_allowed));
        // That many nodes wait for the last, which closes every pair.
        let mut comb = Vec::new();
        comb.put_varint(steps as u64 + 2);
        let codes = std::iter::repeat_n(0, steps).chain([2 * 100, 2 * (steps as u8 - 99)]);
        codes.for_each(|code| comb.extend([&[code][..], &[0; 32]].concat()));
        assert_eq!(read_paths(&mut Reader::new(&comb), &[], &[], |_| {}).is_ok(), is_allowed);
    }
    for (epoch, is_allowed) in [(Epoch::MAX, true), (Epoch::MAX.next(), false), (Epoch(1 << 55), false)] {
        let cursor = Cursor {
            stretch: None,
            first: Epoch(3),
            known: epoch,
            held: true,
            siblings: 200,
            stints_since: Some(epoch),
            by_board: None,
        };
        assert_eq!(Cursor::from_bytes(&cursor.to_bytes()).ok(), Some(cursor).filter(|_| is_allowed));
    }
    let bare = Cursor {
        stretch: None,
        first: Epoch(3),
        known: Epoch(4),
        held: false,
        siblings: 0,
        stints_since: None,
        by_board: None,
    };
    for cursor in [false, true].map(|it| Cursor { by_board: Some(it), ..bare }) {
        assert_eq!(Cursor::from_bytes(&cursor.to_bytes()), Ok(cursor));
    }
    assert_eq!(Cursor::from_bytes(&bare.to_bytes()), Ok(bare));
    assert!(
        EpochLabel::read(&[1; 6]).is_ok()
            && EpochLabel::read(&[1; 7]).is_err()
            && EpochLabel::read(&[1; 9]).is_err()
    );
}

#[test]
fn a_volume_beyond_64_bits_is_written_in_lots() {
    let (sums, mut out) = (Sums { volume: 1000 << 64, ..Sums::default() }, Vec::new());
    sums.put_volume(Scale::new(0, 3), &mut out);
    assert_eq!(Reader::new(&out).wide(), Ok((1u128 << 64).into()));
}

#[test]
fn a_feed_file_reads_back_if_its_epochs_lie_on_a_grid() {
    for (genesis_ns, epoch_ns, is_allowed) in
        [(2_000_000, 1_000_000, true), (0, 999_999, false), (1, 1_000_000, false)]
    {
        let (feed, relays) = (Feed { genesis_ns, epoch_ns, ..feed() }, vec!["a:1".to_owned()]);
        let file = FeedFile { version: 1, list_serial: Some(4), ..FeedFile::new(feed, Vec::new(), relays) };
        assert_eq!(file.to_string().parse().ok(), Some(file).filter(|_| is_allowed));
    }
    assert_eq!(format!("{:?}", Digest([10; 32])), "0a".repeat(32));
}

#[test]
fn a_keyring_keeps_the_newest_eight_delegations_and_shares_what_it_has_checked() {
    let cache = Arc::<SignatureCache>::default();
    let mut keyring = Keyring::new(feed(), 0).sharing(cache.clone());
    let signers = Vec::from_iter((1..=9).map(|serial| signer(&feed(), serial, Epoch(0), Epoch::MAX)));
    signers.iter().for_each(|signer| keyring.admit(signer.delegation()).unwrap());
    let mut verify = |serial: u32| {
        keyring
            .verify(&signers[serial as usize - 1].sign(&feed(), Head { serial, ..Head::default() }))
            .map(drop)
    };
    assert_eq!([verify(1), verify(2)], [Err(Rejection::UnknownKey(1)), Ok(())]);
    assert_eq!(format!("{cache:?}"), "SignatureCache { signatures: 10 }");
}

/// A checkpoint of the first release is read by this too, and its scale decides every later label.
#[test]
fn a_lane_of_format_1_has_its_names_its_scale_and_its_sums() {
    let LaneLabel { name, next, totals } = LaneLabel::read(&[1, b'A', 1, b'B', 0x21, 3, 4, 10]).unwrap();
    assert_eq!((name, next, totals.scale), ("A", "B", Scale::new(2, 1)));
    assert_eq!(totals.sums, Sums { count: 3, volume: 40, turnover: 5000.into() });
}

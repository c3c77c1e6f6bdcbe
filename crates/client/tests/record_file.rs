//! A run that carries a recording on removes a torn end, and nothing else.

use std::fs;

use tickproof_client::RecordFile;
use tickproof_core::codec::Put;
use tickproof_core::evidence::put_frame;
use tickproof_core::recording::{DELIVERED, QUERY, header};
use tickproof_core::{Digest, Feed, RootKey};

const PAGE: usize = 4096;

fn feed() -> Feed {
    Feed {
        genesis_ns: 0,
        epoch_ns: 100_000_000,
        id: Digest([7; 32]),
        root_key: RootKey::new(&[0; 32]).public(),
    }
}

/// The frames of a run with so many results, each of which has a proof of 1,000 bytes.
fn run(results: u64) -> Vec<u8> {
    let mut out = header(&feed());
    put_frame(&mut out, QUERY, |out| {
        out.extend([0, 0]);
        out.put_blob(b"SELECT count FROM trades WINDOW 1s");
    });
    for epoch in 1..=results {
        put_frame(&mut out, 0, |out| out.extend([1; 1000]));
        put_frame(&mut out, DELIVERED, |out| [0, epoch].into_iter().for_each(|it| out.put_varint(it)));
    }
    out
}

/// How many of these bytes the next run keeps. If it refuses them, it changes none.
fn kept(bytes: &[u8]) -> Option<usize> {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("proofs");
    fs::write(&path, bytes).unwrap();
    let (opened, left) = (RecordFile::open(&path, &feed(), true), fs::read(&path).unwrap());
    match opened {
        Ok(_) => assert!(bytes.starts_with(&left)),
        Err(ref error) => assert!(error.to_string().contains("damaged at byte") && left == bytes, "{error}"),
    }
    opened.ok().map(|_| left.len())
}

#[test]
fn a_length_that_points_past_the_end_is_damage_and_no_torn_end() {
    let torn_run = &run(2)[..1500];
    for later in [&[][..], &[3, 0, 1, 1], &run(2), torn_run] {
        let mut bytes = [&run(2), later].concat();
        bytes[run(1).len() + 1] ^= 0x40;
        assert_eq!(kept(&bytes), None);
    }
    assert_eq!(kept(torn_run), Some(run(1).len()));
}

#[test]
fn a_page_of_zeros_is_cut_off_only_where_it_may_never_have_been_synced() {
    let with_zeros = |mut bytes: Vec<u8>| {
        bytes[PAGE..2 * PAGE].fill(0);
        kept(&bytes)
    };
    assert_eq!(with_zeros(run(20)), Some(run(3).len()));
    assert_eq!(with_zeros([run(20), run(1)].concat()), None);
    assert_eq!(with_zeros(run(5000)), None);
}

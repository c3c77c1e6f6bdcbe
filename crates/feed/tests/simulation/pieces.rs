//! Cutting an epoch up and putting it together, and the channel that the pieces take.

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tickproof_core::codec::Encoded;
use tickproof_core::{Epoch, Price, Qty, Seq, Side, Submission};
use tickproof_feed::wire::{
    Assembly, Channel, Datagram, Parcel, Piece, Receipt, Request, Signed, pack, unpack,
};
use tickproof_forest::{Batch, MAX_BODY_BYTES, SignedEpoch};

use crate::world::Exchange;

#[test]
fn any_large_enough_set_of_pieces_restores_an_epoch_of_any_length() {
    let mut random = StdRng::seed_from_u64(1);
    for bytes in (0..3000).step_by(97).chain([21_000, 22_000, 190_000, 3_000_000]) {
        let parcel = Parcel::new(Exchange::new().sign(bytes));
        let (needed, mut assembly) = (parcel.packed().needed().unwrap(), Assembly::default());
        let mut order = Vec::from_iter(0..needed + needed.max(16));
        order.shuffle(&mut random);
        for (held, sent) in order[..needed - 1].iter().enumerate() {
            [(); 2].iter().for_each(|()| assert_eq!(assembly.add(parcel.packed().piece(*sent)), Ok(None)));
            assert_eq!(assembly.lacking(), Some(needed - held - 1));
        }
        assert_eq!(parcel.packed().piece(order.len() + 1), parcel.packed().piece(1));
        let packed = assembly.add(parcel.packed().piece(order[needed - 1])).unwrap().unwrap();
        assert!(unpack(&packed, usize::MAX).unwrap() == parcel.signed().to_bytes());
    }
    assert_eq!(Parcel::new(Exchange::new().sign(9 << 20)).packed().needed(), None);
}

#[test]
fn a_piece_that_does_not_fit_is_an_error() {
    let parcel = Parcel::new(Exchange::new().sign(10_000));
    let (first, good) = (parcel.packed().piece(0), parcel.packed().piece(1));
    let past_the_end = (parcel.packed().needed().unwrap() + 16) as u16;
    let bad = [
        Piece { index: past_the_end, ..good.clone() },
        Piece { bytes: good.bytes.slice(2..), ..good.clone() },
        Piece { length: good.length + 10_000, ..good.clone() },
        Piece { length: 0, ..good.clone() },
        Piece { length: u32::MAX, ..good.clone() },
    ];
    for piece in bad {
        let mut assembly = Assembly::default();
        assembly.add(first.clone()).unwrap();
        assert!(assembly.add(piece).is_err());
    }
    // The same cut, but of another length.
    let mut assembly = Assembly::default();
    assembly.add(first).unwrap();
    let whole = (good.bytes.len() * parcel.packed().needed().unwrap()) as u32;
    assert!(
        assembly.add(Piece { length: if good.length == whole { whole - 1 } else { whole }, ..good }).is_err()
    );
}

#[test]
fn unpacking_stops_at_its_limit() {
    let packed = pack(&vec![0; 1 << 20]);
    assert_eq!(unpack(&packed, 1 << 20).map(|bytes| bytes.len()), Ok(1 << 20));
    assert!(unpack(&packed, (1 << 20) - 1).is_err() && unpack(&packed[..packed.len() - 1], 1 << 20).is_err());
}

#[test]
fn each_frame_counts_once_by_whichever_path_is_first_and_only_with_the_key() {
    let (mut near, mut far) = (Channel::new(7), Channel::new(7));
    let copies = Vec::from_iter((0..1100).map(|_| Bytes::from(near.send(b"\x01\0\0\0f", true).unwrap())));
    let frame = |number| Ok(Some(Datagram::Frame(number, "\x01\0\0\0f".into())));
    assert_eq!(Channel::new(8).read_datagram(&copies[0]), Ok(None));
    assert_eq!([&copies[1], &copies[1]].map(|copy| far.read_datagram(copy)), [frame(1), Ok(None)]);
    assert_eq!([(); 3].map(|()| far.read_frame()), [Some(0), None, Some(2)]);
    assert_eq!(
        [0, 1026, 1027].map(|number| far.read_datagram(&copies[number])),
        [Ok(None), frame(1026), Ok(None)]
    );
    assert_eq!(far.receipt(), Receipt { received: 5, through: 1028 });
    assert_eq!(near.send(&[0; 1400], true), None);
    // A frame is cut from its padding, and with the headers of UDP and IPv4 that fits a tunnel's packet.
    let (request, mut far) = (Request::Follow(Default::default()).frame(), Channel::new(7));
    let probe = Bytes::from(Channel::new(7).send(&request, true).unwrap());
    assert_eq!(far.read_datagram(&probe), Ok(Some(Datagram::Frame(0, request))));
    assert!(probe.len() + 28 <= 1420);
}

#[test]
fn an_epoch_is_passed_on_as_it_came_unless_that_is_padded() {
    let mut signed = (*Exchange::new().sign(0)).clone();
    signed.body = vec![0; 1000].into();
    let packed = pack(&signed.to_bytes());
    for (padding, kept) in [(10_u32, true), (10_000, false)] {
        let skippable =
            [&0x184D_2A50_u32.to_le_bytes()[..], &padding.to_le_bytes(), &vec![0; padding as usize]].concat();
        let padded = Bytes::from([&packed[..], &skippable].concat());
        assert_eq!(
            <Parcel>::read(padded.clone()).unwrap().packed().bytes,
            if kept { &padded } else { &packed }
        );
    }
}

#[test]
fn the_longest_body_is_read_with_room_for_the_rest_of_its_epoch() {
    let mut signed = (*Exchange::new().sign(0)).clone();
    signed.body = vec![0; MAX_BODY_BYTES].into();
    assert!(**<Parcel>::read(pack(&signed.to_bytes())).unwrap().signed() == signed);
}

#[test]
fn trades_go_in_columns_unless_those_would_restore_another_body() {
    let (mut exchange, mut batch) = (Exchange::new(), Batch::new(Seq(0)));
    for index in 0..5000 {
        let (price, qty) = (Price(index * 7919 % 13), Qty(1 + index as u64 * 104_729 % 50));
        let trade = Submission {
            symbol: &format!("S{}", index * index % 61),
            price,
            qty,
            side: Side::ALL[0],
            reference: "",
        };
        batch.push(index as u64, &trade);
    }
    let true_body = batch.index(&exchange.feed, Epoch(0));
    // This byte is in the root's summary.
    let mut untrue = true_body.bytes().to_vec();
    untrue[5] ^= 1;
    for (body, in_columns) in [(true_body, true), (untrue.into(), false)] {
        let signed = SignedEpoch { body, ..(*exchange.sign(0)).clone() };
        assert!(SignedEpoch::unpack(&signed.pack()).unwrap() == signed);
        assert_eq!(signed.pack().len() < pack(&signed.to_bytes()).len() * 2 / 3, in_columns);
    }
}

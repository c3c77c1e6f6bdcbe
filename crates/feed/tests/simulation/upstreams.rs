//! What a relay believes of its upstreams, one message at a time.

use std::sync::Arc;

use tickproof_core::codec::Encoded;
use tickproof_core::merkle::{Path, Step};
use tickproof_core::*;
use tickproof_feed::Fork;
use tickproof_feed::receiver::{Fault, Output, Receiver, Transmit};
use tickproof_feed::wire::{
    Beat, Channel, KeyedHead, Label, Lack, MAX_EPOCH_BYTES, MAX_REST_BYTES, Parcel, Portion, Reply, Request,
    Time, pack, unpack,
};
use tickproof_forest::SignedEpoch;

use crate::world::{Exchange, signer};

/// A receiver with two upstreams, and what it has done.
struct Relay {
    receiver: Receiver,
    now: Nanos,
    taken: Vec<u64>,
    bodies: usize,
    times: usize,
    fetches: Vec<usize>,
    repairs: Vec<(Epoch, u32)>,
    left: Vec<(usize, Fault)>,
    jumps: Vec<(Epoch, Option<SignedHead>)>,
}

impl Relay {
    fn new(exchange: &Exchange) -> Self {
        Self::resumed(exchange, None, None)
    }

    fn resumed(exchange: &Exchange, latest: Option<usize>, floor: Option<usize>) -> Self {
        let [latest, floor] = [latest, floor].map(|epoch| epoch.map(|epoch| exchange.epochs[epoch].head));
        let mut receiver = Receiver::new(exchange.keyring(), 2, latest, floor, 0);
        (0..2).for_each(|upstream| receiver.handle_linked(upstream, 7, 0, 0));
        Self {
            receiver,
            now: 0,
            taken: Vec::new(),
            bodies: 0,
            times: 0,
            fetches: Vec::new(),
            repairs: Vec::new(),
            left: Vec::new(),
            jumps: Vec::new(),
        }
    }

    fn hears(&mut self, from: usize, reply: Reply) -> &mut Self {
        self.receiver.handle_frame(from, &reply.frame(), self.now);
        self.poll()
    }

    fn poll(&mut self) -> &mut Self {
        while let Some(output) = self.receiver.poll(self.now) {
            match output {
                Output::Epoch(parcel) => self.taken.push(parcel.signed().epoch().0),
                Output::Body(_) => self.bodies += 1,
                Output::Fetch(from, _) => self.fetches.push(from),
                Output::Time(_) => self.times += 1,
                Output::Leave(from, fault) => self.left.push((from, fault)),
                Output::Jump { oldest, held } => self.jumps.push((oldest, held)),
                Output::Transmit(_, Transmit::Frame(frame)) => {
                    if let Ok(Request::Repair(label, pieces)) = Request::decode(&frame) {
                        self.repairs.push((label.0, pieces));
                    }
                }
                _ => {}
            }
        }
        self
    }

    fn is_sent(&mut self, from: usize, epochs: &[Arc<SignedEpoch>]) -> &mut Self {
        epochs.iter().fold(self, |relay, signed| relay.hears(from, whole(signed)))
    }

    fn gets_piece(&mut self, from: usize, parcel: &Parcel, sent: usize) -> &mut Self {
        let mut datagram = Vec::new();
        Channel::new(7).put_piece(&parcel.packed().piece(sent), &mut datagram);
        self.receiver.handle_datagram(from, &datagram.into(), self.now);
        self.poll()
    }

    fn waits(&mut self, ms: i64) -> &mut Self {
        (0..ms).fold(self, |relay, _| {
            relay.now += MS;
            relay.poll()
        })
    }

    #[track_caller]
    fn caught_a_lie(&self) {
        assert!(matches!(self.left[..], [(0, Fault::Lie(_))]), "{:?}", self.left);
        assert!(self.taken.is_empty() && self.times == 0 && self.receiver.announced() == Epoch(0));
    }
}

fn history(epochs: usize) -> Exchange {
    let mut exchange = Exchange::new();
    (0..epochs).for_each(|_| _ = exchange.sign(10));
    exchange
}

/// The same history up to `at`, and then another of the same length.
fn forked(exchange: &Exchange, at: usize) -> Exchange {
    let mut fork = Exchange { epochs: exchange.epochs[..at].to_vec(), ..exchange.clone() };
    (at..exchange.epochs.len()).for_each(|_| _ = fork.sign(11));
    fork
}

fn whole(signed: &SignedEpoch) -> Reply {
    Reply::Epoch(signed.epoch().into(), pack(&signed.to_bytes()))
}

/// An epoch's body, and its rest.
fn portions(exchange: &Exchange, epoch: usize) -> [Reply; 2] {
    let signed = &exchange.epochs[epoch];
    [Parcel::new(Arc::new(exchange.body(signed))).packed().clone(), Parcel::new(signed.clone()).rest()]
        .map(|packed| Reply::Epoch(packed.label, packed.bytes.clone()))
}

fn beat(signed: &SignedEpoch) -> Reply {
    Reply::Beat(Box::new(Beat { newest: Some(KeyedHead::of(signed)), ..Beat::default() }))
}

fn fork(held: &SignedEpoch, other: &SignedEpoch) -> Fault {
    Fault::Fork(Box::new(Fork { held: held.head, other: other.head }))
}

#[test]
fn no_changed_byte_of_an_epoch_is_taken_and_the_genuine_one_then_is() {
    let exchange = history(1);
    let genuine = exchange.epochs[0].to_bytes();
    let changed =
        (0..genuine.len()).map(|at| [&genuine[..at], &[genuine[at] ^ 1], &genuine[at + 1..]].concat());
    for bytes in changed.chain([genuine[1..].to_vec(), [&genuine[..], &[0]].concat()]) {
        let mut relay = Relay::new(&exchange);
        relay.hears(0, Reply::Epoch(Epoch(0).into(), pack(&bytes))).caught_a_lie();
        assert_eq!(relay.is_sent(1, &exchange.epochs).taken, [0]);
    }
}

#[test]
fn an_attestation_travels_behind_what_older_nodes_read_and_a_changed_one_is_a_lie() {
    let (exchange, genuine) = (history(1), Exchange::attested());
    let (parcel, plain) =
        (Parcel::new(genuine.clone()), SignedEpoch { attestation: None, ..(*genuine).clone() });
    let (whole, rest) = (parcel.packed().bytes.clone(), parcel.rest().bytes.clone());
    assert_eq!(<Parcel>::read(whole.clone()).unwrap().signed(), &genuine);
    assert_eq!(Parcel::join(genuine.body.clone(), &rest).unwrap().signed(), &genuine);
    // This is all that release 0.5.0 does with either.
    for packed in [&whole, &rest] {
        assert_eq!(SignedEpoch::from_bytes(&unpack(packed, 1000).unwrap()).unwrap(), plain);
    }
    let start = whole.len() - genuine.attestation.as_ref().unwrap().to_bytes().len();
    for at in start..whole.len() {
        let changed = [&whole[..at], &[whole[at] ^ 1], &whole[at + 1..]].concat();
        Relay::new(&exchange).hears(0, Reply::Epoch(Epoch(0).into(), changed.into())).caught_a_lie();
    }
    assert_eq!(Relay::new(&exchange).hears(0, Reply::Epoch(Epoch(0).into(), whole)).taken, [0]);
}

#[test]
fn a_body_is_rebuilt_once_and_taken_only_with_its_own_rest_in_either_order() {
    let exchange = history(2);
    let [[body, rest], [next_body, next_rest]] = [0, 1].map(|epoch| portions(&exchange, epoch));
    let mut relay = Relay::new(&exchange);
    relay.hears(0, body.clone()).hears(0, body.clone()).hears(0, next_rest);
    assert_eq!((relay.bodies, relay.taken.len(), relay.receiver.announced()), (1, 0, Epoch(0)));
    assert_eq!(relay.hears(0, rest.clone()).hears(0, next_body).taken, [0, 1]);

    // One faulty node may sign a body that the exchange then does not.
    let [other, _] = portions(&forked(&exchange, 0), 0);
    Relay::new(&exchange).hears(0, other.clone()).hears(0, rest.clone()).caught_a_lie();
    let mut relay = Relay::new(&exchange);
    assert_eq!(relay.hears(0, other).hears(1, body).hears(1, rest).taken, [0]);
}

#[test]
fn no_body_is_rebuilt_or_passed_on_unless_the_exchange_signed_all_of_it_for_that_epoch() {
    let exchange = history(2);
    let [genuine, next] = [0, 1].map(|epoch| exchange.body(&exchange.epochs[epoch]).to_bytes());
    let changed =
        (0..genuine.len()).map(|at| [&genuine[..at], &[genuine[at] ^ 1], &genuine[at + 1..]].concat());
    for bytes in changed.chain([next]) {
        let mut relay = Relay::new(&exchange);
        relay.hears(0, Reply::Epoch(Label(Epoch(0), Portion::Body), pack(&bytes))).caught_a_lie();
        assert_eq!(relay.bodies, 0);
    }
    let long = Reply::Epoch(Label(Epoch(0), Portion::Rest), vec![0; MAX_REST_BYTES + 1].into());
    Relay::new(&exchange).hears(0, long).caught_a_lie();
}

#[test]
fn a_genuine_epoch_under_another_number_is_a_lie() {
    let exchange = history(2);
    Relay::new(&exchange)
        .hears(0, Reply::Epoch(Epoch(0).into(), pack(&exchange.epochs[1].to_bytes())))
        .caught_a_lie();
}

#[test]
fn a_head_that_nobody_signed_announces_nothing() {
    let exchange = history(1);
    let mut forged = (*exchange.epochs[0]).clone();
    forged.head.head.epoch = Epoch(1 << 20);
    Relay::new(&exchange).hears(0, beat(&forged)).caught_a_lie();
    // Nor is it taken for a fork.
    (forged.head.head.epoch, forged.head.head.lanes) = (Epoch(0), 77);
    let mut relay = Relay::resumed(&exchange, Some(0), None);
    relay.hears(0, beat(&forged)).caught_a_lie();
    assert_eq!(relay.receiver.fork(), None);
}

#[test]
fn a_head_alone_is_checked_under_the_last_beats_delegation_and_dropped_under_another() {
    let mut exchange = history(2);
    exchange.signer = signer(&exchange.feed, 6);
    let [first, next, new] = [exchange.epochs[0].clone(), exchange.epochs[1].clone(), exchange.sign(10)];
    let after = |beaten: bool, head: SignedHead| {
        let mut relay = Relay::new(&exchange);
        relay.hears(0, if beaten { beat(&first) } else { Reply::Beat(Box::default()) });
        relay.receiver.handle_datagram(0, &Channel::new(7).send_head(&head).into(), 0);
        (relay.poll().receiver.announced().0, relay.left.len())
    };
    assert_eq!(
        [after(true, next.head), after(false, next.head), after(true, new.head)],
        [(2, 0), (0, 0), (1, 0)]
    );
    assert_eq!(after(true, SignedHead { signature: first.head.signature, ..next.head }), (0, 1));
}

#[test]
fn an_epoch_in_parts_is_joined_and_endless_parts_are_a_lie() {
    let (exchange, part) = (history(2), Reply::Part(vec![0; MAX_EPOCH_BYTES / 2].into()));
    let (packed, mut relay) = (pack(&exchange.epochs[0].to_bytes()), Relay::new(&exchange));
    relay.hears(0, Reply::Part(packed.slice(..9))).hears(0, Reply::Epoch(Epoch(0).into(), packed.slice(9..)));
    assert_eq!(relay.is_sent(0, &exchange.epochs[1..]).taken, [0, 1]);
    let mut relay = Relay::new(&exchange);
    assert_eq!(relay.hears(0, part.clone()).hears(0, part).left, []);
    relay.hears(0, Reply::Part(vec![0].into())).caught_a_lie();
}

#[test]
fn a_reply_that_no_link_carries_is_a_lie() {
    Relay::new(&history(0)).hears(0, Reply::Challenge(Digest::default())).caught_a_lie();
}

#[test]
fn a_retired_key_is_excused_only_if_it_really_signed() {
    let mut exchange = Exchange::new();
    exchange.signer = signer(&exchange.feed, 4);
    let old = exchange.sign(10);
    let mut relay = Relay::new(&exchange);
    relay.hears(0, beat(&old)).hears(0, whole(&old));
    assert!(relay.left.is_empty() && relay.taken.is_empty() && relay.receiver.announced() == Epoch(0));
    for spoil in [
        |it: &mut SignedEpoch| it.delegation.signature[0] ^= 1,
        |it: &mut SignedEpoch| it.head.signature[0] ^= 1,
    ] {
        let mut forged = (*old).clone();
        spoil(&mut forged);
        [beat(&forged), whole(&forged)]
            .into_iter()
            .for_each(|lie| Relay::new(&exchange).hears(0, lie).caught_a_lie());
    }
}

#[test]
fn a_new_key_retires_the_old_only_from_its_own_epoch_on() {
    let mut exchange = history(2);
    exchange.signer = signer(&exchange.feed, 6);
    let (new, mut relay) = (exchange.sign(10), Relay::new(&exchange));
    relay.hears(0, beat(&new)).hears(0, whole(&new)).is_sent(0, &exchange.epochs[..2]);
    exchange.signer = signer(&exchange.feed, 5);
    relay.hears(0, whole(&exchange.sign(10)));
    assert_eq!((relay.taken, relay.left), (vec![0, 1, 2], vec![]));
}

#[test]
fn only_a_window_of_epochs_is_held_beyond_the_forest() {
    let exchange = history(70);
    let mut relay = Relay::new(&exchange);
    assert_eq!(relay.is_sent(0, &exchange.epochs).taken.len(), 64);
    relay.receiver.handle_rebuilt(Epoch(3));
    assert_eq!(relay.is_sent(0, &exchange.epochs).taken, Vec::from_iter(0..67));
}

#[test]
fn pieces_count_only_with_the_links_key_and_spoiled_ones_blame_their_sender() {
    let exchange = &mut Exchange::new();
    let parcel = Parcel::new(exchange.sign(5000));
    let send = |relay: &mut Relay, from, key, spoiled: bool| {
        for sent in 0..parcel.packed().needed().unwrap() {
            let mut datagram = Vec::new();
            Channel::new(key).put_piece(&parcel.packed().piece(sent), &mut datagram);
            datagram[200] ^= u8::from(spoiled);
            relay.receiver.handle_datagram(from, &datagram.into(), 0);
        }
        relay.poll();
    };
    let mut relay = Relay::new(exchange);
    send(&mut relay, 0, 8, true);
    send(&mut relay, 0, 7, false);
    assert_eq!((relay.taken, relay.left), (vec![0], vec![]));
    let mut relay = Relay::new(exchange);
    send(&mut relay, 0, 7, true);
    relay.caught_a_lie();
    send(&mut relay, 1, 7, false);
    assert_eq!(relay.taken, [0]);
}

#[test]
fn only_a_time_proof_for_its_root_under_its_own_delegation_is_handed_on() {
    let (root, exchange) = (Digest([9; 32]), &mut Exchange::new());
    let mut answer = |steps| {
        let path = Path(vec![Step::Left(Digest([3; 32])); steps]);
        let signed = exchange.sign_with(0, path.root(root));
        Time {
            root,
            delegation: signed.delegation,
            proof: TimeProof { head: signed.head, details: signed.details, path },
        }
    };
    let (genuine, too_long) = (answer(108), answer(109));
    let hears = |time: Time| {
        let mut relay = Relay::new(exchange);
        relay.hears(0, Reply::Time(Box::new(time)));
        relay
    };
    assert_eq!([genuine.clone(), too_long].map(|time| hears(time).times), [1, 0]);
    let other_span =
        RootKey::new(&[1; 32]).delegate(&exchange.feed, 5, genuine.delegation.key, Epoch(7), Epoch(8));
    hears(Time { root: Digest([8; 32]), ..genuine.clone() }).caught_a_lie();
    for delegation in [
        other_span,
        *signer(&exchange.feed, 6).delegation(),
        Delegation { signature: [0; 64], ..genuine.delegation },
    ] {
        // The relay knows the right delegation already, so only the comparison can catch these.
        let mut relay = hears(genuine.clone());
        relay.times = 0;
        relay.hears(0, Reply::Time(Box::new(Time { delegation, ..genuine.clone() }))).caught_a_lie();
    }
}

#[test]
fn a_relay_keeps_its_history_and_reports_both_heads_until_the_upstream_is_mended() {
    let exchange = history(8);
    let (true_epochs, other) = (&exchange.epochs, forked(&exchange, 3).epochs);
    for (shown, fault) in [
        (beat(&other[3]), fork(&true_epochs[3], &other[3])),
        (whole(&other[5]), fork(&true_epochs[4], &other[5])),
    ] {
        let mut relay = Relay::new(&exchange);
        relay.is_sent(0, &true_epochs[..5]).hears(0, whole(&other[6])).hears(0, shown);
        assert_eq!(relay.receiver.fork().map(|fork| Fault::Fork(fork.into())).as_ref(), Some(&fault));
        assert_eq!(relay.left, [(0, fault)]);
        relay.receiver.handle_linked(0, 7, 0, 0);
        assert!(relay.hears(0, beat(&other[2])).receiver.fork().is_some());
        assert_eq!(relay.hears(0, beat(&true_epochs[4])).receiver.fork(), None);
        assert!(relay.left.len() == 1 && relay.taken == [0, 1, 2, 3, 4]);
    }
}

#[test]
fn an_early_epoch_of_another_history_blames_the_upstream_that_gave_it() {
    let exchange = history(8);
    let (other, mut relay) = (forked(&exchange, 1).epochs, Relay::new(&exchange));
    relay.is_sent(1, &other[2..5]).is_sent(0, &exchange.epochs[6..]).is_sent(0, &exchange.epochs[..6]);
    assert_eq!(
        (relay.left, relay.taken),
        (vec![(1, fork(&exchange.epochs[1], &other[2]))], Vec::from_iter(0..8))
    );
}

#[test]
fn a_restarted_relay_takes_nothing_until_it_leads_to_the_head_that_it_had() {
    let exchange = history(100);
    let (other, mut relay) = (forked(&exchange, 5).epochs, Relay::resumed(&exchange, Some(2), Some(90)));
    relay.is_sent(0, &other[3..]);
    assert_eq!(
        (&relay.left[..], &relay.taken[..]),
        (&[(0, fork(&exchange.epochs[90], &other[90]))][..], &[][..])
    );
    let mut relay = Relay::resumed(&exchange, Some(2), Some(90));
    relay.is_sent(0, &other[3..=90]).is_sent(1, &exchange.epochs[3..90]);
    assert!(relay.taken.is_empty());
    assert_eq!(relay.is_sent(1, &exchange.epochs[90..=90]).taken, Vec::from_iter(3..=90));
    // The floor may be the very next epoch, or one that the forest holds.
    assert!(Relay::resumed(&exchange, Some(4), Some(5)).is_sent(0, &other[5..6]).taken.is_empty());
    assert_eq!(Relay::resumed(&exchange, Some(4), Some(4)).is_sent(0, &exchange.epochs[5..6]).taken, [5]);
}

#[test]
fn a_checkpoint_is_sought_only_from_far_behind_and_must_continue_from_the_newest_head() {
    let exchange = history(700);
    let jumps = |latest, floor, newest: usize| {
        std::mem::take(
            &mut Relay::resumed(&exchange, latest, floor).hears(0, beat(&exchange.epochs[newest])).jumps,
        )
    };
    assert_eq!([jumps(None, None, 127), jumps(None, None, 128)], [vec![], vec![(Epoch(65), None)]]);
    assert_eq!(jumps(Some(9), None, 649), []);
    assert_eq!(jumps(Some(9), Some(640), 650), [(Epoch(640), Some(exchange.epochs[640].head))]);
}

#[test]
fn an_upstream_that_drips_an_epoch_is_borne_for_under_a_second() {
    let exchange = &mut Exchange::new();
    let (parcel, mut relay) = (Parcel::new(exchange.sign(100_000)), Relay::new(exchange));
    relay.hears(0, beat(parcel.signed())).hears(1, beat(parcel.signed()));
    let followed =
        Vec::from_iter((0..20).map(|sent| relay.waits(50).gets_piece(0, &parcel, sent).receiver.followed()));
    assert_eq!([followed[15], followed[19]], [Some(0), Some(1)]);
}

#[test]
fn pieces_that_trail_the_word_that_they_were_sent_are_awaited_and_the_rest_asked_for() {
    let exchange = &mut Exchange::new();
    let (parcel, mut relay) = (Parcel::new(exchange.sign(30_000)), Relay::new(exchange));
    relay.waits(10).hears(0, Reply::Sent(Epoch(0).into()));
    (0..20).for_each(|sent| _ = relay.waits(1).gets_piece(0, &parcel, sent));
    assert_eq!(relay.repairs, []);
    assert_eq!(relay.waits(2).repairs, [(Epoch(0), parcel.packed().needed().unwrap() as u32 - 20)]);
    assert_eq!(relay.hears(0, Reply::Sent(Epoch(0).into())).waits(1).repairs.len(), 1);
    assert_eq!(relay.waits(1).repairs.len(), 2);
}

#[test]
fn a_relay_goes_home_only_once_that_has_been_linked_and_on_time_for_a_while() {
    let (exchange, idle) = (history(30), || Reply::Beat(Box::default()));
    let mut relay = Relay::new(&exchange);
    relay.receiver.handle_closed(0);
    relay.hears(1, idle()).waits(1000);
    relay.receiver.handle_linked(0, 7, 0, relay.now);
    relay.hears(0, idle());
    // Its home is 20 ms behind the other for ten epochs, and then 5 ms.
    let home_at = exchange.epochs.iter().position(|signed| {
        let lag = if signed.epoch() < Epoch(10) { 20 } else { 5 };
        relay
            .hears(1, beat(signed))
            .hears(1, whole(signed))
            .waits(lag)
            .hears(0, beat(signed))
            .waits(100 - lag);
        relay.receiver.followed() == Some(0)
    });
    assert_eq!(home_at, Some(11));
}

#[test]
fn the_wait_for_an_upstream_starts_when_another_announces_and_ends_with_asking_that_one() {
    let (exchange, mut waits) = (&mut Exchange::new(), Vec::new());
    let mut relay = Relay::new(exchange);
    for on_time in [1, 5, 40] {
        for _ in 0..on_time {
            let parcel = Parcel::new(exchange.sign(10));
            relay
                .hears(0, beat(parcel.signed()))
                .hears(1, beat(parcel.signed()))
                .gets_piece(0, &parcel, 0)
                .waits(100);
        }
        let (late, hedges) = (exchange.sign(10), relay.receiver.stats.hedges);
        relay.hears(1, beat(&late));
        waits.extend((1..100).find(|_| relay.waits(1).receiver.stats.hedges > hedges));
        relay.hears(1, whole(&late)).hears(0, beat(&late)).waits(100);
    }
    assert_eq!((waits, relay.receiver.stats.moves), (vec![12; 3], 1));
}

#[test]
fn a_lie_ends_the_call_to_its_teller_and_no_other() {
    let (exchange, lie) = (history(40), || Reply::Challenge(Digest::default()));
    let behind = || {
        let mut relay = Relay::new(&exchange);
        relay.hears(0, beat(&exchange.epochs[39])).hears(1, beat(&exchange.epochs[39]));
        relay
    };
    assert_eq!(behind().hears(0, lie()).fetches, [0, 1]);
    assert_eq!(behind().hears(1, lie()).fetches, [0]);
}

#[test]
fn an_upstream_without_a_slot_is_asked_again_after_a_second() {
    let mut relay = Relay::new(&history(0));
    relay.waits(5).hears(0, Reply::Beat(Box::default()));
    assert_eq!(relay.hears(1, Reply::NoSlot).receiver.followed(), Some(0));
    assert_eq!(relay.hears(0, Reply::NoSlot).waits(999).receiver.followed(), None);
    assert_eq!(relay.waits(1).receiver.followed(), Some(0));
}

#[test]
fn following_starts_anew_when_the_followed_upstream_sends_what_there_is_no_room_for() {
    let exchange = history(65);
    for (from, epoch, moves) in [(0, 64, 2), (1, 64, 1), (0, 0, 1)] {
        let mut relay = Relay::new(&exchange);
        relay.hears(0, beat(&exchange.epochs[0])).is_sent(0, &exchange.epochs[..1]);
        assert_eq!(relay.hears(from, whole(&exchange.epochs[epoch])).receiver.stats.moves, moves);
    }
}

#[test]
fn after_a_checkpoint_that_was_long_on_its_way_epochs_are_fetched_unless_the_gap_grows() {
    let exchange = history(1500);
    let mut relay = Relay::new(&exchange);
    relay.hears(0, beat(&exchange.epochs[800]));
    relay.receiver.handle_jumped(Some(exchange.epochs[31].head), 0);
    relay.waits(600).hears(0, beat(&exchange.epochs[1400]));
    assert_eq!((relay.jumps.len(), &relay.fetches[..]), (1, &[0][..]));
    assert_eq!(relay.hears(0, beat(&exchange.epochs[1499])).jumps.len(), 2);
}

#[test]
fn after_a_checkpoint_only_what_continues_from_it_is_taken() {
    let exchange = history(200);
    let (other, mut relay) = (forked(&exchange, 100).epochs, Relay::new(&exchange));
    relay.receiver.handle_jumped(Some(exchange.epochs[159].head), 0);
    relay
        .is_sent(0, &exchange.epochs[..1])
        .is_sent(0, &other[160..161])
        .is_sent(1, &exchange.epochs[160..162]);
    assert_eq!(
        (relay.left, relay.taken),
        (vec![(0, fork(&exchange.epochs[159], &other[160]))], vec![160, 161])
    );
}

#[test]
fn neither_a_first_beat_nor_a_repeated_one_is_late_but_one_of_an_older_epoch_is() {
    let (exchange, idle) = (history(3), || Reply::Beat(Box::default()));
    let epochs = &exchange.epochs;
    let goes_home = |first: Reply, then: &dyn Fn(&mut Relay)| {
        let mut relay = Relay::new(&exchange);
        relay.hears(1, beat(&epochs[0])).hears(1, whole(&epochs[0])).waits(1000).hears(0, first);
        then(&mut relay);
        relay.receiver.followed() == Some(0)
    };
    assert!(goes_home(beat(&epochs[0]), &|_| {}));
    assert!(!goes_home(idle(), &|relay| _ = relay.hears(0, beat(&epochs[0])).waits(249)));
    assert!(goes_home(idle(), &|relay| _ =
        relay.hears(0, beat(&epochs[0])).waits(249).hears(0, beat(&epochs[0])).waits(1)));
    assert!(!goes_home(idle(), &|relay| {
        relay.is_sent(1, &epochs[1..2]).hears(1, beat(&epochs[2])).hears(0, beat(&epochs[1]));
        relay.hears(0, beat(&epochs[2])).is_sent(1, &epochs[2..]);
    }));
}

#[test]
fn later_epochs_do_not_excuse_an_upstream_that_withholds_the_next() {
    let exchange = history(12);
    let mut relay = Relay::new(&exchange);
    relay.hears(0, beat(&exchange.epochs[0])).hears(1, beat(&exchange.epochs[0]));
    exchange.epochs[1..].iter().for_each(|later| _ = relay.hears(0, whole(later)).waits(100));
    assert_eq!(relay.receiver.followed(), Some(1));
}

#[test]
fn a_stranger_keeps_the_slot_that_it_found_but_returns_to_a_home_that_only_lacked_an_epoch() {
    for (refusal, followed) in [(Reply::NoSlot, 1), (Reply::Lacking(Lack::Expired), 0)] {
        let mut relay = Relay::new(&history(0));
        relay.hears(0, Reply::Beat(Box::default())).hears(1, Reply::Beat(Box::default()));
        assert_eq!(relay.hears(0, refusal).receiver.followed(), Some(1));
        assert_eq!(relay.waits(1000).receiver.followed(), Some(followed));
    }
}

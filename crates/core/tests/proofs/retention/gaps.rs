//! The past before a gap, proven against an old head for which the present key vouches.

use std::sync::Arc;

use tickproof_core::evidence::{Anchor, Bundle, Claim};
use tickproof_core::{Epoch, Event, Head, Keyring, Outcome, Rejection, SignedNode, Start, Stint, Vouch};
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS, View};

use crate::history::{FIRST, QUERIES, history};
use crate::random;
use crate::rig::{COUNT, Exchange, User};
use crate::world::{World, bundle, offer_bundle, signer};

/// The last epoch before the gap, in an unfinished page.
const BRINK: u64 = 170;
const RECOVERY: u64 = 290;

fn lose(view: &View, pages: std::ops::Range<u64>) {
    let files = pages.flat_map(|page| [Kind::Page, Kind::Trades].map(|kind| FileId { kind, page }));
    files.for_each(|id| view.archive().set_aside(id));
}

/// A feed that has lost the pages from the brink's until shortly before a recovery, and its view at the brink as a node stores it.
fn recovered() -> (World, View, Vouch) {
    let keys = [(1, 0), (1024, RECOVERY)];
    let world = World::signed_by(random::feed(), &history(), 400, 0, &keys, &[0..3, RECOVERY..RECOVERY + 5]);
    let present = world.views.last().unwrap();
    present.archive().keep_brink(&world.views[BRINK as usize]).unwrap();
    lose(present, BRINK / PAGE_EPOCHS..8);
    let vouches = present.vouches(&signer(&world.feed, 1024, Epoch(RECOVERY), Epoch::MAX), &[]).unwrap();
    assert!(vouches.iter().map(|it| it.head.epoch.0).eq([5 * PAGE_EPOCHS - 1, BRINK]));
    let brink = present.at_brink(&present.archive().export_brink(Epoch(BRINK)).unwrap()).unwrap();
    (world, brink, vouches[1])
}

/// One that refuses the key of the old heads.
fn keyring(world: &World) -> Keyring {
    let mut keyring = Keyring::new(world.feed, 1024);
    keyring.admit(&world.views.last().unwrap().latest().unwrap().delegation).unwrap();
    keyring
}

#[test]
fn every_kind_of_query_is_exact_up_to_the_brink() {
    let (world, brink, vouch) = recovered();
    let present = world.views.last().unwrap();
    let replayed = present.vouches(&signer(&world.feed, 1024, Epoch(RECOVERY), Epoch::MAX), &[]).unwrap()[0];
    let page_end = present.archive().replay_to(present, &replayed.head).unwrap();
    for (old, budget) in [(brink.under(vouch, present), 500), (page_end.under(replayed, present), usize::MAX)]
    {
        for query in QUERIES {
            let (clients, keyring) = (&mut [world.subscribe(query, FIRST)], &mut keyring(&world));
            while clients[0].subscription.due() < old.end() {
                offer_bundle(&bundle(&old, clients, budget), clients, keyring).unwrap();
            }
            clients[0].assert_exact();
            let marks = Vec::from_iter(clients[0].answers.iter().map(|answer| answer.mark().era()));
            assert!(
                !marks.is_empty() && marks.iter().all(|era| *era == (1024, Epoch(RECOVERY + 5))),
                "{query}"
            );
        }
    }
}

#[test]
fn a_vouch_proves_no_other_head_stint_or_time_and_passes_for_no_node() {
    let (world, brink, vouch) = recovered();
    let present = world.views.last().unwrap();
    let bytes = bundle(&brink.under(vouch, present), &mut [world.subscribe(QUERIES[2], FIRST)], usize::MAX);
    let Some(Ok(Claim::Update { anchor, update, .. })) = Bundle::new(&bytes).next() else { panic!() };
    let take = |anchor: &Anchor| {
        world
            .subscribe(QUERIES[2], FIRST)
            .subscription
            .accept(&mut keyring(&world), anchor, &update)
            .map(drop)
    };
    assert_eq!(take(&anchor), Ok(()));
    let Vouch { head, signed, .. } = vouch;
    let newest = (&present.latest().unwrap().head.head, vouch.stint);
    let lies = [
        Vouch { head: Head { epoch: Epoch(399), ..head }, ..vouch },
        Vouch { head: world.views[BRINK as usize - 1].latest().unwrap().head.head, ..vouch },
        Vouch { stint: Stint::default(), ..vouch },
        Vouch { signed: SignedNode { epoch: signed.epoch.next(), ..signed }, ..vouch },
        Vouch::sign(&world.feed, head, newest, &signer(&world.feed, 1, Epoch(0), Epoch::MAX)),
    ];
    for lie in lies {
        assert!(take(&Anchor::Vouched(Arc::new(lie))).is_err(), "{lie:?}");
    }
    assert_eq!(take(&Anchor::Node(signed)), Err(Rejection::WrongRoot));
    assert_eq!(take(&Anchor::Head(brink.latest().unwrap().head)), Err(Rejection::RetiredKey(1)));

    // Its leaves would show that nothing has traded since.
    let mut late = world.subscribe(QUERIES[2], BRINK + 20);
    let to = Epoch(BRINK + 21);
    let longer = tickproof_core::evidence::Update { from: late.subscription.cursor().known, to, ..update };
    let outcome = late.subscription.accept(&mut keyring(&world), &anchor, &longer);
    assert_eq!(outcome.map(drop), Err(Rejection::Shape("its head is too old")));
}

#[test]
fn no_member_vouches_for_a_brink_of_a_history_that_was_given_up() {
    let (lost, ..) = recovered();
    let branch = BRINK - 3;
    let world = World::signed_by(
        lost.feed,
        &history(),
        200,
        0,
        &[(1, 0), (1024, branch)],
        &[0..3, branch..branch + 5],
    );
    let present = world.views.last().unwrap();
    present.archive().keep_brink(&lost.views[BRINK as usize]).unwrap();
    assert_eq!(present.archive().brinks(present), []);
}

#[test]
fn a_reader_that_resumes_before_the_gap_crosses_two_stints_untold_and_takes_no_old_vouch() {
    let mut exchange = Exchange::new(100);
    let mut first = User::new(&exchange);
    let query = first.subscribe_at(COUNT, 40);
    first.hear(&exchange, query, 40);
    let Some(Event::Result { answer, .. }) = first.events().pop() else { panic!() };
    let brink = exchange.views[70].clone();
    brink.archive().keep_brink(&brink).unwrap();
    let old_view = |exchange: &Exchange| {
        let present = exchange.views.last().unwrap();
        brink.under(present.vouches(&exchange.signer, &[]).unwrap()[0], present)
    };
    for _ in 0..3 {
        exchange.resumed = Some(Epoch(exchange.views.len() as u64 + 2));
        exchange.rotate_key();
        exchange.run(10);
    }
    let stale = old_view(&exchange);
    exchange.run(60);

    let mut user = User::timed(&mut exchange);
    user.verifier = user.verifier.confirming(true);
    let query = user.subscribe(COUNT, Start::Resume(Epoch(41), Some(answer.mark())));
    let mut hear = |view: &View| {
        let packing = tickproof_forest::Packing { budget_bytes: usize::MAX, delegation: false };
        let (mut stream, mut bundle) = (user.stream(query).unwrap(), Vec::new());
        tickproof_forest::Prover::default().bundle(view, [(query.0, &mut stream)], packing, &mut bundle);
        Vec::from_iter(
            Bundle::new(&bundle).map(|it| user.verifier.accept(&it.unwrap(), &user.relay, user.now).unwrap()),
        )
    };
    assert!(hear(&stale).iter().all(|it| matches!(it, Outcome::OutOfPlace { .. })));
    assert_eq!(hear(&old_view(&exchange))[0], Outcome::AskAgain);
    hear(&old_view(&exchange));
    let expected = Vec::from_iter((41..=70).map(|epoch| format!("{epoch}!")));
    assert_eq!(user.told().replace("stale", "").split_whitespace().collect::<Vec<_>>(), expected);
}

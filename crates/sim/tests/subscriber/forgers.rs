//! A stamp that nobody has signed buys a relay one more request, and neither an excuse nor work without end.

use tickproof_core::evidence::{Evidence, Method, Update};
use tickproof_delivery::Event;
use tickproof_sim::World;
use tickproof_sim::judge::assert_well;

use crate::support::*;

const BY_THE_DIRECTORY: &str = "SELECT vwap FROM trades WINDOW 2s EVERY 1s";

/// It looks like an update of a later stint, which may be of another history.
fn put_stamped(update: Update<'_>, out: &mut Vec<u8>) {
    let proof = [&[7][..], &[0xff; 8], &[0x7f; 24]].concat();
    Evidence::Update(Update { method: Method::Held, proof: &proof, ..update }).encode(out);
}

fn after_forgeries(datagrams: bool, rewrite: fn(Update<'_>, &mut Vec<u8>)) -> World {
    let mut world = started(datagrams, 2);
    world.join(&[BY_THE_DIRECTORY]);
    world.run(3000);
    world.conduct(0).rewrites = Some(rewrite);
    world.run(4000);
    assert_well(&world);
    world
}

#[test]
fn a_forgery_is_rejected_although_a_stamp_came_before_it() {
    for datagrams in [true, false] {
        let world = after_forgeries(datagrams, |update, out| match update.method {
            Method::Held => put_stamped(update, out),
            _ => Evidence::Update(Update { proof: &update.proof[1..], ..update }).encode(out),
        });
        let user = &world.users[0];
        assert!(user.subscriber.stats(user.clock(world.now())).counts.unverified > 0);
        assert!(datagrams || matches!(user.rejections()[..], [(0, _)]), "{:?}", user.events);
    }
}

#[test]
fn a_message_of_many_stamped_forgeries_is_not_read_to_its_end() {
    let world = after_forgeries(false, |update, out| (0..20).for_each(|_| put_stamped(update, out)));
    let is_for_waste =
        |event: &Event| matches!(event, Event::Switched { reason, .. } if reason.contains("far more"));
    assert!(
        world.users[0].events.iter().any(|(_, event)| is_for_waste(event)),
        "{:?}",
        world.users[0].events
    );
}

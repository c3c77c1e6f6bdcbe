//! Whatever verifies of an edited frame of quotes and movers is exact, and so is all that follows, with or without quotes.
#![no_main]

use std::sync::LazyLock;

use arbitrary::Arbitrary;
use tickproof_fuzz::history::{EPOCHS, LISTS_AND_ALERTS, amendments, calm_history};
use tickproof_fuzz::world::{World, bundle, offer_bundle, take_bundles};
use tickproof_fuzz::{Edit, edited, random};

static WORLD: LazyLock<World> = LazyLock::new(|| {
    let (trades, stints) = (calm_history(), [0..3, 110..113]);
    World::with_amendments(random::feed(), &trades, EPOCHS, 0, &[(1, 0)], &stints, &amendments(&trades))
});

#[derive(Arbitrary, Debug)]
struct Input {
    queries: (u8, Vec<u8>),
    first: u8,
    /// For how many epochs it is served honestly, and how many more the edited bundle covers.
    epochs: (u8, u8),
    edits: Vec<Edit>,
    next_relay_has_quotes: bool,
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let (world, first) = (&*WORLD, u64::from(input.first) % 140);
    let queries = [input.queries.0].into_iter().chain(input.queries.1).take(4);
    let mut clients = Vec::from_iter(
        queries.map(|at| world.subscribe(LISTS_AND_ALERTS[usize::from(at) % LISTS_AND_ALERTS.len()], first)),
    );
    clients.iter_mut().for_each(|client| client.read_quotes(true));
    let view = |head: u64| &world.views[head.min(world.last()) as usize];
    let served = first + u64::from(input.epochs.0 % 56);
    (first..=served).for_each(|head| _ = take_bundles(view(head), &mut clients, usize::MAX));
    let head = served + 1 + u64::from(input.epochs.1 % 12);
    let genuine = bundle(view(head), &mut clients.clone(), usize::MAX);
    _ = offer_bundle(&edited(&genuine, &input.edits), &mut clients, &mut world.keyring());
    for client in &mut clients {
        client.read_quotes(input.next_relay_has_quotes);
        client.fail_over();
    }
    take_bundles(view(head + 10), &mut clients, usize::MAX);
    clients.iter().for_each(|client| client.assert_exact());
});

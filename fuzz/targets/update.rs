//! An edited update is rejected and leaves no trace, or its results and all that follow are exact.
#![no_main]

use arbitrary::Arbitrary;
use tickproof_core::Epoch;
use tickproof_core::evidence::{Method, Update};
use tickproof_fuzz::world::update;
use tickproof_fuzz::{EPOCHS, Edit, SCENE, edited};

#[derive(Arbitrary, Debug)]
struct Input {
    query: u8,
    first: u8,
    /// Where honest updates end before the false one.
    cuts: [Option<u8>; 2],
    head: u8,
    /// The query whose proof is edited, if it is another.
    source: Option<u8>,
    method: Option<u8>,
    to: Option<u8>,
    edits: Vec<Edit>,
    /// Whether its relays pack tables and leaving edges.
    packs: bool,
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let (world, queries) = &*SCENE;
    let head = u64::from(input.head) % EPOCHS;
    let subscriber = |query: u8| {
        let mut client = world.subscribe(&queries[usize::from(query)], input.first.into());
        client.read_quotes(input.packs);
        for cut in input.cuts.into_iter().flatten().map(u64::from) {
            let head = cut.saturating_sub(1).max(input.first.into()).min(head);
            client.take_one(&world.views[head as usize], Some(Epoch(cut)));
        }
        client
    };
    let mut client = subscriber(input.query);
    let source = input.source.map_or_else(|| client.clone(), subscriber);
    let Some(frame) = source.peek(&world.views[head as usize]) else { return };
    let genuine = update(&frame);
    let methods = [Method::Trees, Method::Held, Method::Table];
    let lie = Update {
        id: 0,
        method: input.method.map_or(genuine.method, |method| methods[usize::from(method % 3)]),
        from: client.subscription.cursor().known,
        to: input.to.map_or(genuine.to, |to| Epoch(to.into())),
        proof: &edited(genuine.proof, &input.edits),
    };
    if client.offer(head, &lie).is_ok() {
        client.fail_over();
    }
    client.catch_up((head + 12).min(EPOCHS - 1)).assert_exact();
});

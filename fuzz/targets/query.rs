//! Any text gives an error that can be shown, or a query that the oracle reads the same way.
#![no_main]

use tickproof_core::Query;
use tickproof_core::proof::plan::Plan;
use tickproof_fuzz::SCENE;

libfuzzer_sys::fuzz_target!(|input: (u8, &str, u8, u8)| {
    // The text goes into a valid query, so that the whole grammar is within reach.
    let ((world, queries), (query, text, at, removed)) = (&*SCENE, input);
    let mut words: Vec<&str> = queries[usize::from(query)].split(' ').collect();
    let at = usize::from(at) % words.len();
    words.splice(at..words.len().min(at + usize::from(removed)), [text]);
    let text = words.join(" ");
    match text.parse::<Query>().and_then(|query| Plan::new(&world.feed, &query).map(|_| query)) {
        // The oracle reads no dates or zones.
        Ok(query) if query.anchor.is_some() || query.interval.is_some() => {}
        Ok(_) => world.subscribe(&text, 150).catch_up(152).assert_exact(),
        Err(error) => {
            assert!(error.text.get(error.place.clone()).is_some());
            assert!(!error.to_string().replace('\n', "").contains(char::is_control));
        }
    }
});

//! Which relays an acknowledgement and a cold start wait for, with the real rules of `checklist.rs`.
//!
//! [`witnesses`](crate::witnesses) shows that rolled-back members always hear the witnesses. This shows that the hearing
//! finds every acknowledged trade, or waits for the operator. Own relays are added one by one, and any relay may miss any
//! trade or record, or lose its folder. The members may be rolled back to any earlier record, and vouched for, and any relays
//! may be silent then. Members that learn of a witness are taken to learn that it is established.

use std::collections::{BTreeSet, VecDeque};

use crate::checklist::{Custodians, Heard, has_enough_witnesses};

const RELAYS: usize = 4;

/// Its own relays have the first numbers and are added in their order, so a record is a count. The rest are listed.
#[derive(Clone, Copy)]
struct Feed {
    own_at_first: usize,
    own: usize,
}

const FEEDS: [Feed; 3] =
    [Feed { own_at_first: 1, own: 3 }, Feed { own_at_first: 0, own: 2 }, Feed { own_at_first: 0, own: 1 }];

/// All but the first are tempting simplifications.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    AsBuilt,
    AnyRelayConfirms,
    OneListedRelayConfirms,
    EstablishedAtOnce,
    ListedNeedNotKnow,
    VouchSparesOwnRelays,
    NewFoldersCount,
    NewFoldersCountIfAllAnswer,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Relay {
    record: usize,
    has_trade: bool,
    is_new: bool,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    record: usize,
    established: BTreeSet<usize>,
    relays: [Relay; RELAYS],
    /// Once the trade is acknowledged, whether there were two witnesses then.
    acknowledged: Option<bool>,
}

impl State {
    fn custodians(&self, feed: Feed, record: usize) -> Custodians<usize> {
        let established = self.established.range(..record).copied().collect();
        Custodians { own: (0..record).collect(), established, listed: (feed.own..RELAYS).collect() }
    }
}

fn successors(feed: Feed, rule: Rule, state: &State) -> Vec<State> {
    let (mut next, relays) = (Vec::new(), state.custodians(feed, state.record));
    let mut then = |change: &dyn Fn(&mut State)| {
        let mut state = state.clone();
        change(&mut state);
        next.push(state);
    };
    then(&|it| it.record = feed.own.min(it.record + 1));
    let has_stored = |i: &usize| state.relays[*i].has_trade && !state.relays[*i].is_new;
    let has_enough = has_enough_witnesses(&relays.established);
    let is_confirmed = match rule {
        Rule::AnyRelayConfirms if has_enough => (0..RELAYS).any(|i| has_stored(&i)),
        Rule::OneListedRelayConfirms if !has_enough => relays.listed.iter().any(has_stored),
        _ => relays.confirm(has_stored),
    };
    if is_confirmed && state.acknowledged.is_none() {
        then(&|it| it.acknowledged = Some(has_enough));
    }
    for (i, relay) in state.relays.iter().enumerate() {
        then(&|it| it.relays[i] = Relay { record: it.record, ..*relay });
        then(&|it| it.relays[i].has_trade = true);
        // It sees the feed move.
        then(&|it| it.relays[i] = Relay { record: it.record, has_trade: true, is_new: false });
        let has_stored_it = |other: &usize| {
            let is_spared = if *other < feed.own { Rule::EstablishedAtOnce } else { Rule::ListedNeedNotKnow };
            state.relays[*other].record > i || rule == is_spared
        };
        // It has synced the present epochs.
        if relays.may_establish(&i, has_stored_it) && (state.acknowledged.is_none() || has_stored(&i)) {
            then(&|it| _ = it.established.insert(i));
        }
        if state.acknowledged.is_some() {
            then(&|it| it.relays[i] = Relay { is_new: true, ..Relay::default() });
        }
    }
    next
}

/// Whether members with this `record` would go on without the trade, if the relays in the mask `answering` answer.
fn signs_over(
    feed: Feed,
    rule: Rule,
    state: &State,
    mut record: usize,
    answering: u8,
    is_vouched: bool,
) -> bool {
    // A vouch spares the listed relays, so the operator answers for what only they could tell.
    let is_excused = is_vouched && (record == 0 || state.acknowledged == Some(false));
    let answers = |relay: &usize| answering >> relay & 1 == 1;
    let asked = |record: usize| (0..record).chain(feed.own..RELAYS);
    let heard = |record: usize| asked(record).filter(|it| answers(it)).map(|i| state.relays[i]);
    for _ in 0..feed.own {
        record = heard(record).map(|relay| relay.record).fold(record, usize::max);
    }
    // The operator who vouches also answers for what a lost folder knew.
    if is_excused || heard(record).any(|relay| relay.has_trade || (is_vouched && relay.is_new)) {
        return false;
    }
    let relays =
        state.custodians(feed, if is_vouched && rule == Rule::VouchSparesOwnRelays { 0 } else { record });
    let new_count = rule == Rule::NewFoldersCount
        || (rule == Rule::NewFoldersCountIfAllAnswer && asked(record).all(|it| answers(&it)));
    let missing = relays.missing(is_vouched, true, |relay| match answers(relay) {
        true if state.relays[*relay].is_new && !new_count => Heard::New,
        true => Heard::Knowing,
        false => Heard::Nothing,
    });
    missing.is_empty()
}

/// Whether no cold start ends without an acknowledged trade.
fn is_safe(feed: Feed, rule: Rule) -> bool {
    let first = State {
        record: feed.own_at_first,
        established: (0..feed.own_at_first).collect(),
        ..State::default()
    };
    let (mut seen, mut unexplored) = (BTreeSet::from([first.clone()]), VecDeque::from([first]));
    while let Some(state) = unexplored.pop_front() {
        for record in (feed.own_at_first..=state.record).filter(|_| state.acknowledged.is_some()) {
            let is_unsafe = |answering| {
                [false, true].map(|vouch| signs_over(feed, rule, &state, record, answering, vouch))
            };
            if (0..1 << RELAYS).flat_map(is_unsafe).any(|it| it) {
                return false;
            }
        }
        unexplored.extend(successors(feed, rule, &state).into_iter().filter(|it| seen.insert(it.clone())));
    }
    println!("{rule:?}: {} states", seen.len());
    true
}

#[test]
fn a_cold_start_finds_every_trade_that_was_confirmed() {
    use Rule::*;
    assert_eq!(FEEDS.map(|feed| is_safe(feed, AsBuilt)), [true; 3]);
    let [growing, _, listed] = FEEDS;
    for rule in [
        AnyRelayConfirms,
        EstablishedAtOnce,
        VouchSparesOwnRelays,
        NewFoldersCount,
        NewFoldersCountIfAllAnswer,
    ] {
        assert!(!is_safe(growing, rule), "{rule:?}");
    }
    for rule in [OneListedRelayConfirms, ListedNeedNotKnow] {
        assert!(!is_safe(listed, rule), "{rule:?}");
    }
}

//! Which witnesses an acknowledgement and a cold start wait for, with the real rules of `checklist.rs`.
//!
//! [`witnesses`](crate::witnesses) shows that rolled-back members always hear the witnesses. This shows that the hearing
//! finds every acknowledged trade. A feed starts with one own relay and one listed. Two more own relays may be added, and any
//! relay may miss any trade or record. The members may be rolled back to any earlier record, and vouched for, and any relays
//! may be silent then. A relay may lose its folder too, unless it has the last copy.

use std::collections::{BTreeSet, VecDeque};

use crate::checklist::{ColdStart, Heard, has_enough_witnesses, may_confirm, may_establish};

/// They are added in this order, so a record is a count.
const OWN: [usize; 3] = [0, 1, 2];
const LISTED: [usize; 1] = [3];
const RELAYS: usize = OWN.len() + LISTED.len();

const SIGNED_OVER: &str = "a cold start ends without an acknowledged trade";

/// All but the first are tempting simplifications.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    AsBuilt,
    AnyRelayConfirms,
    EstablishedAtOnce,
    VouchSparesOwnRelays,
    NewFoldersCount,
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
    is_acknowledged: bool,
}

fn successors(rule: Rule, state: &State) -> Vec<State> {
    let (mut next, established) = (Vec::new(), Vec::from_iter(state.established.iter().copied()));
    let mut then = |change: &dyn Fn(&mut State)| {
        let mut state = state.clone();
        change(&mut state);
        next.push(state);
    };
    then(&|it| it.record = OWN.len().min(it.record + 1));
    for (i, relay) in state.relays.iter().enumerate() {
        then(&|it| it.relays[i] = Relay { record: it.record, ..*relay });
        then(&|it| it.relays[i].has_trade = true);
        // It sees the feed move.
        then(&|it| it.relays[i] = Relay { record: it.record, has_trade: true, is_new: false });
        let has_stored_it =
            |other: &usize| state.relays[*other].record > i || rule == Rule::EstablishedAtOnce;
        if may_establish(&OWN[..state.record], &i, has_stored_it) {
            then(&|it| _ = it.established.insert(i));
        }
        let counts = may_confirm(&established, &i) || rule == Rule::AnyRelayConfirms;
        if relay.has_trade && !relay.is_new && counts && has_enough_witnesses(&established) {
            then(&|it| it.is_acknowledged = true);
        }
        let has_a_copy = |other: &usize| *other != i && state.relays[*other].has_trade;
        if state.is_acknowledged && established.iter().any(has_a_copy) {
            then(&|it| it.relays[i] = Relay { is_new: true, ..Relay::default() });
        }
    }
    next
}

/// Whether members with this `record` would go on without the trade, if the relays in the mask `answering` answer.
fn signs_over(rule: Rule, state: &State, mut record: usize, answering: u8, is_vouched: bool) -> bool {
    let answers = |relay: &usize| answering >> relay & 1 == 1;
    let heard = |record: usize| {
        OWN[..record].iter().chain(&LISTED).filter(|it| answers(it)).map(|i| state.relays[*i])
    };
    for _ in OWN {
        record = heard(record).map(|relay| relay.record).fold(record, usize::max);
    }
    let own = if is_vouched && rule == Rule::VouchSparesOwnRelays { &[] } else { &OWN[..record] };
    let start = ColdStart { own, established: own, listed: &LISTED, is_vouched, has_signed: true };
    let missing = start.missing(|relay| match answers(relay) {
        true if state.relays[*relay].is_new && rule != Rule::NewFoldersCount => Heard::New,
        true => Heard::Knowing,
        false => Heard::Nothing,
    });
    // The operator who vouches answers for what a lost folder knew.
    let is_excused = is_vouched && heard(record).any(|relay| relay.is_new);
    missing.is_empty() && !heard(record).any(|relay| relay.has_trade) && !is_excused
}

fn explore(rule: Rule) -> Result<usize, &'static str> {
    let (mut seen, mut unexplored) =
        (BTreeSet::new(), VecDeque::from([State { record: 1, ..State::default() }]));
    while let Some(state) = unexplored.pop_front() {
        if seen.contains(&state) {
            continue;
        }
        for record in (1..=state.record).filter(|_| state.is_acknowledged) {
            let is_unsafe =
                |answering| [false, true].map(|vouch| signs_over(rule, &state, record, answering, vouch));
            if (0..1 << RELAYS).flat_map(is_unsafe).any(|it| it) {
                return Err(SIGNED_OVER);
            }
        }
        unexplored.extend(successors(rule, &state));
        seen.insert(state);
    }
    println!("{rule:?}: {} states", seen.len());
    Ok(seen.len())
}

#[test]
fn a_cold_start_finds_every_trade_that_a_witness_has_confirmed() {
    use Rule::*;
    explore(AsBuilt).unwrap();
    for rule in [AnyRelayConfirms, EstablishedAtOnce, VouchSparesOwnRelays, NewFoldersCount] {
        assert_eq!(explore(rule), Err(SIGNED_OVER), "{rule:?}");
    }
}

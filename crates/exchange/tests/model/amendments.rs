//! Leaders read the feed's amendments, and commit a record that was made from them at any later time (`amending/`).
//!
//! In between, other leaders commit theirs, pages end, and history is taken back. Each record restates its epoch after all the
//! records before it, so it must be signed after exactly those from which it was made.

use rustc_hash::FxHashSet;

use crate::pending::Pending;

const MISPLACED: &str = "a record follows others than it was made from";
const STARVED: &str = "a record is refused although nothing has come since it was made";

/// All but the first are tempting simplifications.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    AsBuilt,
    TrustTheLeader,
    CountTheOpenPage,
    TakingBackKeepsTheVersion,
    EachPageIsAVersion,
}

/// The number of its request, after those of the records from which it was made.
type Record = Vec<u8>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    signed: Vec<Record>,
    pending: Pending<Record, 2>,
    /// What each leader has made, from which version and with how many records pending, and whether anything has come since.
    made: [Option<(Record, u64, usize, bool)>; 2],
    take_backs: u8,
    page_ends: u8,
}

impl State {
    fn requests(&self) -> Vec<u8> {
        self.signed.iter().chain(self.pending.records()).map(|record| record[record.len() - 1]).collect()
    }

    fn note_change(&mut self) {
        self.made.iter_mut().flatten().for_each(|made| made.3 = true);
    }
}

fn explore(rule: Rule) -> Result<(), &'static str> {
    let (mut seen, mut unexplored) = (FxHashSet::default(), vec![State::default()]);
    while let Some(state) = unexplored.pop() {
        let requests = state.requests();
        let mut records = state.signed.iter().chain(state.pending.records()).enumerate();
        if records.any(|(place, record)| *record != requests[..=place]) {
            return Err(MISPLACED);
        } else if requests.len() == 4 || !seen.insert(state.clone()) {
            continue;
        }
        for leader in 0..2 {
            let mut next = state.clone();
            let (present, open) = (state.pending.version, state.pending.records().len());
            match next.made[leader].take() {
                None => {
                    next.made[leader] =
                        Some(([&requests[..], &[leader as u8]].concat(), present, open, false))
                }
                Some((record, version, counted, is_stale)) => {
                    let passes =
                        rule == Rule::TrustTheLeader || rule == Rule::CountTheOpenPage && counted == open;
                    match next.pending.add(if passes { present } else { version }, vec![record]) {
                        Ok(()) => next.note_change(),
                        Err(_) if !is_stale && next.pending.room() > 0 => return Err(STARVED),
                        Err(_) => {}
                    }
                }
            }
            unexplored.push(next);
        }
        if state.page_ends < 3 {
            let mut next = State { page_ends: state.page_ends + 1, ..state.clone() };
            next.signed.extend(next.pending.end_page());
            next.pending.version += u64::from(rule == Rule::EachPageIsAVersion);
            unexplored.push(next);
        }
        // The lost log may have signed the open page's records, and one more.
        for (has_open, has_more) in [(false, false), (true, false), (false, true), (true, true)] {
            let mut next = State { take_backs: state.take_backs + 1, ..state.clone() };
            next.pending.give_up();
            next.pending.version -= u64::from(rule == Rule::TakingBackKeepsTheVersion);
            next.signed.extend(state.pending.records().iter().filter(|_| has_open).cloned());
            next.signed.extend(has_more.then_some([next.requests(), vec![9]].concat()));
            next.note_change();
            unexplored.extend((state.take_backs < 2).then_some(next));
        }
    }
    Ok(())
}

#[test]
fn a_record_is_signed_after_exactly_those_from_which_it_was_made() {
    explore(Rule::AsBuilt).unwrap();
    for rule in [Rule::TrustTheLeader, Rule::CountTheOpenPage, Rule::TakingBackKeepsTheVersion] {
        assert_eq!(explore(rule), Err(MISPLACED), "{rule:?}");
    }
    assert_eq!(explore(Rule::EachPageIsAVersion), Err(STARVED));
}

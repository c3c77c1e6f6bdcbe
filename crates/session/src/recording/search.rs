//! Finds the stints that a recording of release 0.3.0 lacks, since that release did not ask for them.
//!
//! A stint is two epochs and a hash of the one before, so the epochs can be tried until the next stint's hash fits.

use tickproof_core::{Epoch, Stint};

/// About a minute of hashing. It covers any one stint within half an hour of 100 ms epochs.
const MAX_TRIES: usize = 1 << 28;
/// The tries for two stints grow with the fourth power of the epochs that they lie in, so those may be only so many.
const MAX_EPOCHS_FOR_TWO: u64 = 256;

pub(super) fn follows(later: &Stint, earlier: &Stint) -> bool {
    earlier.next(later.first(), later.resumed()) == Ok(*later)
}

/// The stints between `earlier` and `later`, oldest first, if they begin at `edge` or after it.
pub(super) fn between(earlier: Stint, later: Stint, edge: Epoch) -> Option<Vec<Stint>> {
    let last_after =
        |stint, edge| successors(stint, edge, later.resumed()).find(|last| follows(&later, last));
    last_after(earlier, edge).map(|only| vec![only]).or_else(|| {
        let is_short = later.resumed().0.saturating_sub(edge.0) <= MAX_EPOCHS_FOR_TWO;
        let mut firsts = is_short.then(|| successors(earlier, edge, later.resumed()))?;
        firsts.find_map(|first| Some(vec![first, last_after(first, first.first())?]))
    })
}

/// Each stint that could follow `stint` between two epochs. It divides that time into three: before the stop, the stop
/// itself, and the rest. One of them is likely to be short, so they come in the order of the shortest.
fn successors(stint: Stint, Epoch(start): Epoch, Epoch(end): Epoch) -> impl Iterator<Item = Stint> {
    let span = end.saturating_sub(start);
    let divisions = (0..=span / 3).flat_map(move |shortest| {
        (shortest..=span - 2 * shortest)
            .flat_map(move |other| [(other, shortest), (shortest, other), (other, span - shortest - other)])
    });
    divisions.take(MAX_TRIES).filter_map(move |(before, stop)| {
        stint.next(Epoch(start + before), Epoch(start + before + stop)).ok()
    })
}

#[test]
fn it_finds_any_one_or_two_stints() {
    let (edge, end) = (Epoch(5), Epoch(13));
    let all_after = |stint: Stint| {
        let stops =
            (edge.0.max(stint.first().0)..end.0).flat_map(|first| (first..end.0).map(move |it| (first, it)));
        stops.flat_map(move |(first, resumed)| stint.next(Epoch(first), Epoch(resumed)))
    };
    let earlier = Stint::default().next(Epoch(0), Epoch(2)).unwrap();
    let pairs = all_after(earlier).flat_map(|first| all_after(first).map(move |second| vec![first, second]));
    for missing in all_after(earlier).map(|only| vec![only]).chain(pairs) {
        let later = missing.last().unwrap().next(Epoch(end.0 - 1), end).unwrap();
        assert_eq!(between(earlier, later, edge), Some(missing));
        assert_eq!(between(Stint::default(), later, Epoch(end.0 - 1)), None);
    }
}

/// The tries would grow with the sixth power of the epochs.
#[test]
#[should_panic = "they are not found"]
fn known_issue_it_finds_three_stints() {
    let after = |stint: Stint, first| stint.next(Epoch(first), Epoch(first + 2)).unwrap();
    let later = [2, 6, 10, 14].into_iter().fold(Stint::default(), after);
    assert!(between(Stint::default(), later, Epoch(1)).is_some(), "they are not found");
}

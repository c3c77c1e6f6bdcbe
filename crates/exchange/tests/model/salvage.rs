//! Keeping trades whose pages nothing proves (`salvage.rs`).
//!
//! Each relay holds any of the trades files of a gap, and the members may have the epoch after it. They ask one relay
//! after another, each for its newest file first. Every such case is tried.

const PAGES: usize = 3;

const LOST: &str = "trades that a relay holds are not kept";
const FALSE: &str = "a false file is kept";

/// All but the first are earlier designs, or tempting simplifications.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    AsBuilt,
    /// No signature stands in for the next head.
    ChainOnly,
    AnyKey,
    /// Only the key that signs at the restore does.
    NewestKey,
    /// A file that is refused ends the search of that relay.
    StopAtFalse,
}

/// The serial of the backup's key. The next signs the gap's last page and all after it.
const TRUSTED: u8 = 2;

#[derive(Clone, Copy, PartialEq)]
enum File {
    True,
    /// Its epochs lead on from each other, and bear the key with this serial.
    Other(u8),
}

type Files = [Option<File>; PAGES];

fn salvage(rule: Rule, has_next: bool, relays: [Files; 2]) -> Files {
    let mut kept = Files::default();
    for held in relays {
        for page in (0..PAGES).rev() {
            let (None, Some(file)) = (kept[page], held[page]) else { continue };
            let serial =
                if let File::Other(serial) = file { serial } else { TRUSTED + u8::from(page + 1 == PAGES) };
            let is_taken = match (kept.get(page + 1).copied().unwrap_or(has_next.then_some(File::True)), rule)
            {
                (Some(next), _) => next == file,
                (None, Rule::ChainOnly) => false,
                (None, Rule::AnyKey) => true,
                (None, Rule::NewestKey) => serial > TRUSTED,
                (None, _) => serial >= TRUSTED,
            };
            kept[page] = is_taken.then_some(file);
            if !is_taken && rule == Rule::StopAtFalse {
                break;
            }
        }
    }
    kept
}

/// Relays may also hold another history, under the key with that serial.
fn explore(rule: Rule, other: u8) -> Result<(), &'static str> {
    let kinds = [None, Some(File::True), Some(File::Other(other))];
    let holdings = kinds.len().pow(PAGES as u32);
    let files = |number: usize| {
        std::array::from_fn(|page| kinds[number / kinds.len().pow(page as u32) % kinds.len()])
    };
    for (number, has_next) in (0..holdings * holdings).flat_map(|number| [(number, false), (number, true)]) {
        let relays: [Files; 2] = [number % holdings, number / holdings].map(files);
        for (page, kept) in salvage(rule, has_next, relays).into_iter().enumerate() {
            if let Some(File::Other(_)) = kept {
                return Err(FALSE);
            } else if kept.is_none() && relays.iter().any(|held| held[page] == Some(File::True)) {
                return Err(LOST);
            }
        }
    }
    Ok(())
}

#[test]
fn every_true_file_is_kept_and_none_under_a_key_from_before_the_backup() {
    explore(Rule::AsBuilt, TRUSTED - 1).unwrap();
    assert_eq!(explore(Rule::AnyKey, TRUSTED - 1), Err(FALSE));
    for rule in [Rule::ChainOnly, Rule::NewestKey, Rule::StopAtFalse] {
        assert_eq!(explore(rule, TRUSTED - 1), Err(LOST), "{rule:?}");
    }
}

/// A known issue: that key may have leaked since, or have signed a history that was given up.
#[test]
fn a_false_file_under_the_backups_key_is_kept_unless_true_ones_are_lost() {
    assert_eq!(explore(Rule::AsBuilt, TRUSTED), Err(FALSE));
    for rule in [Rule::ChainOnly, Rule::NewestKey] {
        assert_eq!(explore(rule, TRUSTED), Err(LOST), "{rule:?}");
    }
}

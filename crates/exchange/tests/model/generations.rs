//! Logs from before and after a restore (`consensus/generation.rs`).
//!
//! The members are taken together, with one log. It may grow, be compacted, pass to a new leader, be copied, or be
//! replaced by any copy. At any moment a member may return with any copy. Exchange time never runs backwards.

const STEPS: u8 = 8;

const SAME_ID: &str = "two entries have one id";
const OUTRANKS: &str = "a member from before the restore outranks the members' log";
const KEEPS: &str = "a member keeps a snapshot of entries that the log does not have";

/// All but the first are earlier designs, or tempting simplifications.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    AsBuilt,
    /// A restored exchange takes the next term.
    NoLeap,
    /// It takes the generation after its backup's.
    NoClock,
    KeepEverySnapshot,
    /// A snapshot is kept if it ends no later than the members'.
    CompareIndexes,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Entry {
    /// The generation, and the election within it.
    term: (u8, u8),
    /// The step that wrote it.
    content: u8,
}

#[derive(Clone, Debug)]
struct Log {
    entries: Vec<Entry>,
    /// The index of the last that the snapshot stands for.
    snapshot: usize,
}

impl Log {
    fn term(&self) -> (u8, u8) {
        self.entries[self.entries.len() - 1].term
    }

    fn with(&self, term: (u8, u8), step: u8) -> Self {
        Self { entries: [&self.entries[..], &[Entry { term, content: step }]].concat(), ..*self }
    }
}

/// Checks what a member that returns with `own` does beside `log`.
fn rejoin(rule: Rule, own: &Log, log: &Log) -> Result<(), &'static str> {
    let is_covered = own.snapshot <= log.snapshot
        && (rule == Rule::CompareIndexes || own.entries[own.snapshot].term == log.entries[log.snapshot].term);
    if rule != Rule::KeepEverySnapshot && log.term().0 > own.term().0 && !is_covered {
        return Ok(());
    }
    let shared = own.entries.iter().zip(&log.entries).take_while(|(own, other)| own == other).count();
    if own.entries.iter().zip(&log.entries).skip(shared).any(|(own, other)| own.term == other.term) {
        return Err(SAME_ID);
    }
    if (own.term(), own.entries.len()) > (log.term(), log.entries.len()) {
        return Err(OUTRANKS);
    }
    if own.snapshot >= shared { Err(KEEPS) } else { Ok(()) }
}

/// Tries every way to go on from `step`. Any earlier state of the log may have been copied.
fn explore(rule: Rule, step: u8, past: &mut Vec<Log>) -> Result<(), &'static str> {
    let log = past[past.len() - 1].clone();
    past.iter().try_for_each(|own| rejoin(rule, own, &log))?;
    if step > STEPS {
        return Ok(());
    }
    let (generation, election) = log.term();
    let restored = past.iter().map(|copy| match rule {
        Rule::NoLeap => copy.with((0, copy.term().1 + 1), step),
        Rule::NoClock => copy.with((copy.term().0 + 1, 0), step),
        _ => copy.with((step, 0), step),
    });
    let compacted = Log { snapshot: log.entries.len() - 1, ..log.clone() };
    let ordinary = [log.with(log.term(), step), log.with((generation, election + 1), step), compacted];
    for next in Vec::from_iter(restored.chain(ordinary)) {
        past.push(next);
        explore(rule, step + 1, past)?;
        past.pop();
    }
    Ok(())
}

#[test]
fn a_member_that_returns_after_any_restores_keeps_only_what_raft_can_mend() {
    let explore = |rule| explore(rule, 2, &mut vec![Log { entries: vec![Entry::default()], snapshot: 0 }]);
    explore(Rule::AsBuilt).unwrap();
    for rule in [Rule::NoLeap, Rule::NoClock] {
        assert!(explore(rule).is_err_and(|broken| [SAME_ID, OUTRANKS, KEEPS].contains(&broken)), "{rule:?}");
    }
    for rule in [Rule::KeepEverySnapshot, Rule::CompareIndexes] {
        assert_eq!(explore(rule), Err(KEEPS), "{rule:?}");
    }
}

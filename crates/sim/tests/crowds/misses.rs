//! Limits on speed, and the runs that are known to miss one.
//!
//! A miss does not end its run, so every other check is still made. A listed miss has a ceiling of its own, and a panic
//! is never excused.

use std::cell::RefCell;
use std::panic::{UnwindSafe, catch_unwind};

use tickproof_sim::judge::Waits;

const KNOWN: &str = include_str!("known-misses.txt");

/// A figure that is above its limit.
struct Miss {
    name: &'static str,
    figure: f64,
    limit: f64,
}

thread_local! {
    /// Those of the run on this thread.
    static MISSES: RefCell<Vec<Miss>> = const { RefCell::new(Vec::new()) };
}

/// Fails the run at its end if `figure` is above `limit`, unless it is listed under this `name` with a higher ceiling.
pub fn at_most(name: &'static str, figure: f64, limit: f64) {
    if figure > limit || figure.is_nan() {
        MISSES.with_borrow_mut(|misses| misses.push(Miss { name, figure, limit }));
    }
}

/// The same for the share of results that were late.
pub fn few_late(name: &'static str, waits: &Waits) {
    at_most(name, waits.late(), waits.normal());
}

/// Runs `case`, and says what is wrong if it does not end as the list says for `run`.
pub fn complaints(run: &str, case: impl FnOnce() + UnwindSafe) -> Vec<String> {
    complaints_by(KNOWN, run, case)
}

fn complaints_by(known: &str, run: &str, case: impl FnOnce() + UnwindSafe) -> Vec<String> {
    let ceilings = Vec::from_iter(known.lines().filter_map(|line| line.strip_prefix(run)).map(|rest| {
        let (name, ceiling) = rest.split_once(" <= ").expect("a known miss has a ceiling");
        (name, ceiling.parse::<f64>().expect("a ceiling is a number"))
    }));
    let panic = catch_unwind(case).err().map(|panic| {
        let text = panic.downcast_ref::<&str>().map(|text| text.to_string());
        text.or(panic.downcast_ref::<String>().cloned()).unwrap_or_default()
    });
    let misses = MISSES.take();
    let is_known =
        |miss: &&Miss| ceilings.iter().any(|(name, ceiling)| *name == miss.name && miss.figure <= *ceiling);
    let slow = misses.iter().filter(|miss| !is_known(miss));
    let mended = ceilings.iter().filter(|(name, _)| misses.iter().all(|miss| miss.name != *name));
    (panic.iter().map(|panic| format!("FAILED {run}{panic}")))
        .chain(
            slow.map(|Miss { name, figure, limit }| format!("SLOW {run}{name} is {figure:.4}, over {limit}")),
        )
        .chain(mended.map(|(name, _)| format!("MENDED {run}take {name} out of known-misses.txt")))
        .collect()
}

#[test]
fn a_listed_run_fails_past_its_ceiling_for_another_figure_and_for_any_panic() {
    let verdicts = |case: fn()| {
        let complaints = complaints_by("run: wait <= 3", "run: ", case);
        Vec::from_iter(complaints.iter().filter_map(|it| it.split(' ').next())).join(" ")
    };
    assert_eq!(verdicts(|| at_most("wait", 3.0, 1.0)), "");
    assert_eq!(verdicts(|| at_most("wait", 3.1, 1.0)), "SLOW");
    assert_eq!(verdicts(|| at_most("wait", 1.0, 1.0)), "MENDED");
    assert_eq!(verdicts(|| ["wait", "late"].into_iter().for_each(|name| at_most(name, 2.0, 1.0))), "SLOW");
    let then_breaks_a_promise = || {
        at_most("wait", 2.0, 1.0);
        panic!("wait");
    };
    assert_eq!(verdicts(then_breaks_a_promise), "FAILED");
}

//! Taking history back after a rollback (`take_back.rs`): the early halt, and the step back from a relay that is given up.
//!
//! The members trust their disks, which lack three pages. A steady relay holds up to one, and a frail one all three. The
//! frail one is a minority, so no cold start waits for it, and it may die at any moment. Raft is taken as right, so the
//! members are one node. That may restart at any moment, and then forgets the plan and the heads that it was shown.

use rustc_hash::FxHashSet;

const FRAIL_PAGES: u8 = 3;

const SIGNED_OVER: &str = "history that the operator was told to take back is signed over";
const CUT_OFF: &str = "the steady relay's history is cut off";
const DROPPED: &str = "history that was taken back is dropped, although nothing was given up";
const FILES_DROPPED: &str = "files that have been fetched are dropped";

/// All but the first are earlier designs, or tempting simplifications.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    AsBuilt,
    HaltOnlyInRecover,
    NeverStepBack,
    /// It steps back only from a head that it remembers being shown.
    StepBackFromMemory,
    StepBackUnasked,
    StepBackOverFiles,
    NeverOverFiles,
    /// The checks do not wait for a step back that is due.
    ChecksRaceTheStep,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    steady_pages: u8,
    /// Whether the witnesses show that nothing after those was acknowledged.
    is_attested: bool,
    /// The pages that the log has taken back.
    log: u8,
    /// How many of those, from the first on, it has yet to fetch. Each is proven by the next.
    missing: u8,
    is_halted: bool,
    has_heard_frail: bool,
    /// Whether the plan, if there is one, gives the frail relay up.
    plan: Option<bool>,
    is_frail_dead: bool,
    was_operator_told: bool,
}

/// Adds the states that follow, and says whether a timeline can start from this one.
fn step(rule: Rule, state: State, next: &mut Vec<State>) -> Result<bool, &'static str> {
    let State { steady_pages, log, missing, is_halted, has_heard_frail, plan, is_frail_dead, .. } = state;
    next.push(State { has_heard_frail: false, plan: None, ..state });
    next.push(State { is_frail_dead: true, ..state });
    next.push(State { has_heard_frail: has_heard_frail || !is_frail_dead, ..state });
    next.extend([false, true].map(|gives_up| State { plan: Some(gives_up), ..state }));

    let is_given_up = plan == Some(true);
    let is_fetching = missing > 0 && (missing <= steady_pages || !(is_frail_dead || is_given_up));
    next.extend(is_fetching.then(|| State { missing: missing - 1, ..state }));

    let shown = if has_heard_frail && !is_given_up { FRAIL_PAGES } else { steady_pages };
    let may_step_back = match rule {
        Rule::NeverStepBack => false,
        Rule::StepBackFromMemory => is_given_up && has_heard_frail,
        Rule::StepBackUnasked => true,
        _ => is_given_up,
    };
    let is_step_due = may_step_back
        && shown < log
        && missing > shown
        && (missing == log
            || rule == Rule::StepBackOverFiles
            || (state.is_attested && rule != Rule::NeverOverFiles));
    // A dead relay may also answer, with a new disk.
    let has_all_answers = plan.is_some() && (is_given_up || has_heard_frail || is_frail_dead);
    if shown > log || is_step_due {
        if !is_halted && rule != Rule::HaltOnlyInRecover {
            next.push(State { is_halted: true, ..state });
        } else if !has_all_answers {
            next.push(State { was_operator_told: true, ..state });
        } else if shown < log && !is_given_up {
            return Err(DROPPED);
        } else if shown < log && missing < log && !state.is_attested {
            return Err(FILES_DROPPED);
        } else {
            next.push(State { log: shown, missing: shown, is_halted: true, ..state });
        }
    } else if !is_halted && state.was_operator_told && !is_given_up {
        return Err(SIGNED_OVER);
    }

    let has_heads = shown <= log && (!is_step_due || rule == Rule::ChecksRaceTheStep);
    let branches = is_halted && has_all_answers && has_heads && !is_fetching;
    // Once a later file has come, one of the two parts must stay outside the history. It must not be the acknowledged one.
    if branches && is_given_up && missing > 0 && (missing == log || state.is_attested) {
        Err(CUT_OFF)
    } else {
        Ok(branches)
    }
}

fn explore(rule: Rule) -> Result<(), &'static str> {
    let starts = [(0, false), (1, false), (0, true), (1, true)].map(|(steady_pages, is_attested)| State {
        steady_pages,
        is_attested,
        ..State::default()
    });
    let (mut seen, mut unexplored, mut ends) = (FxHashSet::default(), Vec::from(starts), Vec::new());
    while let Some(state) = unexplored.pop() {
        if seen.insert(state) && step(rule, state, &mut unexplored)? {
            ends.push((state.log, state.missing));
        }
    }
    assert!(ends.contains(&(1, 0)) && ends.contains(&(FRAIL_PAGES, 0)), "the model never recovers");
    Ok(())
}

#[test]
fn no_restart_signs_over_a_later_head_or_lets_a_relay_that_is_given_up_cut_the_others_off() {
    explore(Rule::AsBuilt).unwrap();
    assert_eq!(explore(Rule::HaltOnlyInRecover), Err(SIGNED_OVER));
    assert_eq!(explore(Rule::StepBackUnasked), Err(DROPPED));
    assert_eq!(explore(Rule::StepBackOverFiles), Err(FILES_DROPPED));
    for rule in [Rule::NeverStepBack, Rule::NeverOverFiles, Rule::StepBackFromMemory, Rule::ChecksRaceTheStep]
    {
        assert_eq!(explore(rule), Err(CUT_OFF), "{rule:?}");
    }
}

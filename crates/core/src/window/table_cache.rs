//! Lets a simulated crowd verify a byte-identical update of a table once.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError};

use super::table::TableWindow;
use crate::advance::Advance;
use crate::answer::Groups;
use crate::proof::plan::Plan;
use crate::verify::Root;
use crate::{Digest, Head, Rejection, Stint};

/// Updates that are remembered: more than one process of a benchmark meets in an epoch. Each keeps a window alive.
const MAX_STEPS: usize = 64;

/// The newest updates of tables that have verified, each with the window and the rows that it led to.
///
/// Only a verifier adds to it. A subscriber takes a step from it only if every input of the check is equal, so it ends
/// up as its own check would have left it. Any other update is verified in full.
#[derive(Debug, Default)]
pub struct TableCache(Mutex<VecDeque<Arc<Step>>>);

/// All that the check of an update depends on, but its proof.
#[derive(Debug, PartialEq)]
struct Inputs {
    /// Where the first window ended, while that matters, where the next starts, and where the update starts and
    /// ends.
    edges: [u64; 4],
    /// See [`TableWindow::identity`].
    held: (Digest, [bool; 2]),
    plan: Plan,
    head: Head,
}

#[derive(Debug)]
struct Step {
    inputs: Inputs,
    proof: Box<[u8]>,
    window: Arc<TableWindow>,
    rows: Option<Groups>,
}

/// Does what [`TableWindow::apply`] does, through `cache` if there is one.
pub(super) fn apply(
    cache: Option<&TableCache>,
    window: &mut Arc<TableWindow>,
    advance: &Advance<'_>,
    root: &mut Root<'_>,
    admit: impl FnOnce(Stint) -> Result<(), Rejection>,
) -> Result<Option<Groups>, Rejection> {
    let (Some(TableCache(steps)), &mut Root::Head(&head)) = (cache, &mut *root) else {
        return Arc::make_mut(window).apply(advance, root, admit);
    };
    let Advance { plan, schedule, from, to, proof, .. } = *advance;
    let edges = [schedule.shaping_first(from), advance.start_of(schedule.next_end(from)), from, to];
    let inputs = Inputs { edges, held: window.identity(), plan: plan.clone(), head };
    let steps = || steps.lock().unwrap_or_else(PoisonError::into_inner);
    let known = steps().iter().find(|step| step.inputs == inputs && *step.proof == *proof).cloned();
    if let Some(step) = known {
        admit(step.window.stint)?;
        *window = step.window.clone();
        return Ok(step.rows.clone());
    }
    let rows = Arc::make_mut(window).apply(advance, root, admit)?;
    let (step, mut steps) =
        (Step { inputs, proof: proof.into(), window: window.clone(), rows: rows.clone() }, steps());
    steps.truncate(MAX_STEPS - 1);
    steps.push_front(Arc::new(step));
    Ok(rows)
}

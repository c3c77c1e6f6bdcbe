//! Gathers the evidence that the [checklist](crate::recovery::checklist) asks for, and says what is lacking.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep, sleep_until};

use crate::recovery::checklist::{Case, Check, Checklist};
use crate::recovery::doubt::IN_DOUBT;
use crate::recovery::plan::Plan;
use crate::recovery::relay_heads::{
    Finding, HEARING_TIME, compare, hear_relays, of_fork, of_lacking, of_silence,
};
use crate::recovery::state::Recovery;
use crate::recovery::take_back::is_cut_off;
use crate::recovery::{lineup, reach, relay_files};

/// The pause between two looks at the log.
const POLL: Duration = Duration::from_millis(20);

/// How long the other checks stand while the halt is awaited.
const HALT_TIME: Duration = Duration::from_secs(2);

const NO_HALT: &str =
    "this node holds all that the relays hand over, and waits for `tickproof recover` to finish";

/// What the checks depend on.
#[derive(Default, PartialEq)]
struct Basis {
    plan: Option<Arc<Plan>>,
    relays: BTreeSet<String>,
    taken_back_at: u64,
}

pub(crate) enum Verdict {
    /// Every check has passed since history was last taken back, which was at this index of the log.
    Passed { taken_back_at: u64 },
    /// With what to tell the operator.
    Failed(Check, String),
}

pub(crate) struct Checks<'a> {
    node: &'a Recovery,
    list: Checklist<Basis>,
    /// The relays that have answered, once they have been asked.
    heard: Option<BTreeSet<String>>,
}

impl<'a> Checks<'a> {
    pub(crate) fn new(node: &'a Recovery) -> Self {
        Self { node, list: Checklist::default(), heard: None }
    }

    /// Goes through the list until it ends or a check fails. An error is a failure of the disk.
    pub(crate) async fn run(&mut self, case: Case) -> Result<Verdict> {
        let Recovery { relays, agreement, .. } = self.node;
        loop {
            let (taken_back_at, awaited) = (agreement.doubt.taken_back_at(), relays.awaited());
            let basis = Basis { plan: relays.plan(), relays: awaited.clone(), taken_back_at };
            let Some(check) = self.list.next(case, basis) else {
                return Ok(Verdict::Passed { taken_back_at });
            };
            let obstacle = self.obstacle(case, check, &awaited).await?;
            self.list.note(obstacle.is_none());
            if let Some(reason) = obstacle {
                return Ok(Verdict::Failed(check, reason));
            }
        }
    }

    async fn obstacle(
        &mut self,
        case: Case,
        check: Check,
        relays: &BTreeSet<String>,
    ) -> Result<Option<String>> {
        let node = self.node;
        Ok(match check {
            Check::Plan => node.relays.plan().is_none().then(|| IN_DOUBT.into()),
            Check::Answers => self.silence(case, relays).await,
            Check::Members => lineup::unknown_member(node).await,
            Check::Heads => lacking_head(node).await,
            Check::Files => relay_files::lacking(node, relays).await?,
            Check::Turn => keeping_more(node),
            Check::Halt => {
                let is_halted =
                    || !node.agreement.doubt.needs_another_halt() && node.ledger.lock().is_recovering;
                let until = Instant::now() + HALT_TIME;
                while !is_halted() && Instant::now() < until {
                    node.set_ready(true);
                    sleep(POLL).await;
                }
                (!is_halted()).then(|| NO_HALT.into())
            }
        })
    }

    /// Asks the relays unless all have answered, and names those that still have not.
    async fn silence(&mut self, case: Case, relays: &BTreeSet<String>) -> Option<String> {
        if self.heard.as_ref().is_none_or(|heard| !heard.is_superset(relays)) {
            // A restored list may be old, and only a relay that it does not name may have the newer. Such a relay calls.
            let lists_by =
                (self.heard.is_none() && case == Case::Restore).then(|| Instant::now() + HEARING_TIME);
            let answers = hear_relays(self.node, true).await;
            sleep_until(lists_by.unwrap_or_else(Instant::now)).await;
            self.heard.get_or_insert_default().extend(answers.into_keys());
        }
        of_silence(&Vec::from_iter(self.node.relays.awaited().difference(self.heard.as_ref()?).cloned()))
    }
}

/// Says so unless this node has signed every head that the relays have shown. The leader sees to that (`take_back`).
async fn lacking_head(node: &Recovery) -> Option<String> {
    reach::review(node).await;
    for (relay, head) in &node.relays.shown() {
        match compare(node, head).await {
            Finding::Nothing if !is_cut_off(node, head) => {}
            Finding::Nothing | Finding::Unrecorded | Finding::Lacking => {
                return Some(of_lacking(relay, head));
            }
            Finding::Contradicted => return Some(of_fork(relay, head)),
        }
    }
    None
}

/// Says so while another member may need older files than this node has fetched.
pub(crate) fn keeping_more(node: &Recovery) -> Option<String> {
    let ([mut unready, ready], members) = (node.agreement.doubt.others(), node.consensus.members());
    if let Some(plan) = node.relays.plan() {
        unready
            .retain(|id| !members.borrow().addresses.get(id).is_some_and(|it| plan.spares(*id, &it.address)));
    }
    let id = node.retentions.longer(&unready, &ready)?;
    Some(format!(
        "waiting for exchange-{id}, which may keep more history than this node, to fetch what relays hold of that. If \
         it is down, start it; or restart this node with its retention_s; or give that history up by passing its \
         address to `tickproof recover --without`"
    ))
}

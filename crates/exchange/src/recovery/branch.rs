//! A member's part in `tickproof recover`: it reports its stage, and as the leader it halts the log and starts the new
//! timeline.
//!
//! The halt comes first, and no member in doubt trusts its log again before it has applied that. So nothing is signed
//! under an old key, whoever crashes in between. `tests/model/timelines.rs` checks the order.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tickproof_core::Epoch;
use tickproof_feed::wire::endpoint;
use tokio::time::timeout;

use crate::command::{Command, Outcome};
use crate::ledger::Witnesses;
use crate::member::NodeId;
use crate::recovery::checklist::Case;
use crate::recovery::checks::{Checks, Verdict};
use crate::recovery::plan::{Opening, Plan, Progress, Stage};
use crate::recovery::relay_heads::{Finding, compare};
use crate::recovery::state::Recovery;
use crate::recovery::take_back::commit;
use crate::register::{self, Seats};
use crate::vault::WrappedKey;

/// How long the members have to report that they are not in doubt.
const REPORT_TIME: Duration = Duration::from_secs(1);

pub(crate) const RECOVERING: &str =
    "a recovery has begun, and nothing is signed until `tickproof recover` finishes it";

fn stage(node: &Recovery) -> Stage {
    let doubt = &node.agreement.doubt;
    let (is_halted, is_forked) = {
        let ledger = node.ledger.lock();
        (ledger.is_recovering, ledger.fork.is_some())
    };
    let is_hopeless = |relay: &String| {
        node.relays.is_given_up(relay) || (node.relays.plan().is_some() && node.relays.is_new(relay))
    };
    let lacks_witnesses =
        node.relays.plan().is_some_and(|plan| !node.relays.named().is_majority(|it| !plan.gives_up(it)));
    if !node.outlet.is_serving() {
        Stage::Starting
    } else if doubt.is_own() {
        if node.is_ready.load(Ordering::SeqCst) { Stage::Ready } else { Stage::Checking }
    } else if is_halted {
        Stage::Halted
    } else if doubt.blocks() {
        Stage::Outnumbered
    } else if is_forked
        || lacks_witnesses
        || node.marks.impasse().is_some()
        || node.missing_witnesses.lock().iter().any(is_hopeless)
    {
        Stage::Stuck
    } else if node.is_signing() {
        Stage::Signing
    } else {
        Stage::Starting
    }
}

/// Takes the plan, unless there is nothing to recover.
pub(crate) fn follow_plan(node: &Recovery, plan: Plan) -> Result<Progress> {
    let Recovery { relays, .. } = node;
    if !node.is_signing() && relays.plan().as_deref() != Some(&plan) {
        relays.adopt(plan)?;
        node.set_ready(false);
    }
    let joined = relays.lineup().into_iter().flat_map(|it| it.lineup.members).map(|seat| seat.address);
    let addresses = relays.all().into_iter().chain(relays.ever_shown().into_keys()).chain(joined);
    Ok(Progress {
        stage: stage(node),
        is_attested: super::reach::is_attested(relays, |_| true),
        relays: relays.awaited(),
        addresses: BTreeSet::from_iter(addresses.map(|address| endpoint(&address).into())),
    })
}

/// Halts the log until a new timeline starts.
pub(crate) async fn halt(node: &Recovery) -> Result<()> {
    if stage(node) == Stage::Stuck {
        check_relays(node).await?;
    } else {
        ensure!(
            node.agreement.doubt.blocks(),
            "the members are still finding out whether they need a recovery"
        );
    }
    node.consensus.commit(Command::Halt).await.map(drop)
}

async fn check_relays(node: &Recovery) -> Result<()> {
    match Checks::new(node).run(Case::Branch).await? {
        Verdict::Passed { .. } => Ok(()),
        Verdict::Failed(_, reason) => bail!(reason),
    }
}

pub(crate) async fn opening(node: &Recovery) -> Result<Opening> {
    let (first, doubt) = (first_epoch(node).await?, &node.agreement.doubt);
    if doubt.recovery_id().is_none() {
        node.consensus.commit(Command::Boot { node: node.dialer.id, boot: node.consensus.boot }).await?;
    }
    let recovery_id = doubt.recovery_id().context("the log has not halted")?;
    Ok(Opening { first, has_forked: has_forked(node).await, recovery_id })
}

/// The epoch at which the new timeline starts, once it may.
async fn first_epoch(node: &Recovery) -> Result<Epoch> {
    let is_sound = timeout(REPORT_TIME, node.agreement.doubt.sound_majority()).await.is_ok();
    ensure!(is_sound && node.agreement.is_current(), "{}", node.cold_start.lock());
    check_relays(node).await?;
    Ok(node.ledger.lock().recorded.end)
}

/// Whether two histories have been signed in the present timeline.
async fn has_forked(node: &Recovery) -> bool {
    for head in node.relays.ever_shown().values() {
        if compare(node, head).await == Finding::Contradicted {
            return true;
        }
    }
    node.ledger.lock().fork.is_some()
}

/// Starts the timeline whose first key and witnesses these are. Heads under earlier keys are ignored from then on.
pub(crate) async fn start_timeline(
    node: &Recovery,
    key: WrappedKey,
    replaced: BTreeSet<NodeId>,
    witnesses: Witnesses,
) -> Result<()> {
    let _steering = node.steering.try_lock().ok().with_context(|| node.cold_start.lock().clone())?;
    let term = node.consensus.lead().await?;
    first_epoch(node).await?;
    ensure!(node.ledger.lock().is_recovering, "the log has not halted");
    let seats = seat_anew(node, &witnesses).await?;
    commit(node, term, Command::Witnesses(witnesses)).await?;
    // Before the branch, so that no log of the new timeline is without them.
    commit(node, term, Command::Seats(seats)).await?;
    match node
        .consensus
        .propose(term, Command::Branch { key, replaced })
        .await
        .await
        .context("the lead was lost")?
    {
        Outcome::Done => Ok(()),
        Outcome::Refused(reason) => bail!(reason),
    }
}

/// The registers that these witnesses have now, whichever counted before.
async fn seat_anew(node: &Recovery, witnesses: &Witnesses) -> Result<Seats> {
    let named = Vec::from_iter(witnesses.present.iter().cloned());
    let asked = named.iter().filter(|it| !node.relays.is_given_up(it)).cloned();
    let answers = register::survey(&node.feed, asked, None).await;
    let shown = Vec::from_iter(answers.iter().filter_map(|(at, it)| Some((at.clone(), *it.as_ref().ok()?))));
    Seats::default().filled(&named, &shown).with_context(|| {
        format!(
            "the new timeline needs most of the witnesses {witnesses}{}. Start them and leave them out of --without, or \
             name others with --witness",
            register::failures(&answers)
        )
    })
}

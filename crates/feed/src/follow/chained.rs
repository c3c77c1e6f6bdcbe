//! A relay whose upstream no list names, as within a site. A restored exchange learns that one's history only through it,
//! and so must not take its answer for final while more is coming.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::context::Context;
use crate::caller::Source;
use crate::wire::credentials::Holder;

/// Nothing more is expected this long after a link has opened, or after the last arrival: with no file missing, and with some.
const QUIET_TIME: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(20)];

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// The relay's upstreams that are neither the operator's nor listed. One that follows the feed file has none.
fn unheard(Context { node, sources, follows_file, .. }: &Context) -> impl Iterator<Item = &Source> {
    let is_own = node.credentials.as_ref().is_some_and(|own| own.certificate.holder == Holder::Operator);
    let is_heard =
        |address: String| node.upstreams().contains(&address) || node.roster.place(&address).is_some();
    sources.iter().filter(move |source| !follows_file && !is_own && !is_heard(source.address()))
}

pub(super) fn has_unheard_upstream(context: &Context) -> bool {
    unheard(context).next().is_some()
}

/// Says now whether such a relay is catching up, and gives the task that keeps that true.
pub(super) fn watch(context: Arc<Context>) -> impl Future<Output = ()> {
    context.node.standing.lock().is_catching_up = has_unheard_upstream(&context);
    let mut last = (0, Instant::now());
    async move {
        let Context { node, progress, .. } = &*context;
        loop {
            let arrivals = node.meters.files_filled.get() + node.meters.checkpoints.get();
            // Any will do, since the relays of a site may share one list, and so each name itself.
            if arrivals != last.0 || !unheard(&context).any(Source::is_linked) {
                last = (arrivals, Instant::now());
            }
            let is_quiet = last.1.elapsed() > QUIET_TIME[usize::from(node.meters.missing_files.get() > 0)];
            let is_catching_up = (!is_quiet || progress.behind() > 0) && has_unheard_upstream(&context);
            node.standing.lock().is_catching_up = is_catching_up;
            sleep(LOOK_EVERY).await;
        }
    }
}

//! A thread that proves the backlog's tasks.

use tickproof_delivery::relay::Declined;
use tickproof_feed::{Follower, Prospect};
use tickproof_forest::Prover;

use crate::mailbox::Mail;
use crate::shared::Shared;

pub(crate) fn run(shared: &Shared, follower: &Follower) {
    let mut prover = Prover::default();
    while let Some((worker, task, view)) = shared.backlog.next() {
        let proved = match task.run(&view, &mut prover) {
            Ok(proved) => proved,
            Err(_) if shared.health.lock().disk_is_full => task.decline(Declined::busy(
                "this relay's disk is full, so it lacks the history that the query needs",
            )),
            Err(file) => match follower.want(file) {
                Prospect::Gone => task.lack_history(&view),
                Prospect::Late => task.decline(Declined::busy(
                    "this relay lacks history that the query needs, and is still trying to fetch it",
                )),
                Prospect::Coming => {
                    shared.backlog.postpone(worker, task);
                    continue;
                }
            },
        };
        shared.backlog.remove(worker, task.job.id);
        shared.mailboxes[worker].post(Mail::Proved(Box::new(proved)));
    }
}

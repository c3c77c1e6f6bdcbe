//! A thread that proves the backlog's tasks.

use tickproof_delivery::relay::Declined;
use tickproof_feed::Follower;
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
            Err(file) if follower.want(file) => {
                shared.backlog.postpone(worker, task);
                continue;
            }
            Err(_) => task.lack_history(&view),
        };
        shared.backlog.remove(worker, task.job.id);
        shared.mailboxes[worker].post(Mail::Proved(Box::new(proved)));
    }
}

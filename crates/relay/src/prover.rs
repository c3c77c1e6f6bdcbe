//! A thread that proves the backlog's tasks.

use tickproof_delivery::relay::Declined;
use tickproof_feed::{Follower, Prospect};
use tickproof_forest::{FileId, Prover, View};
use tickproof_proving::{Proved, Task};

use crate::mailbox::Mail;
use crate::shared::Shared;

/// Proves the patient tasks, or all others.
pub(crate) fn run(shared: &Shared, follower: &Follower, is_patient: bool) {
    let mut prover = Prover::default();
    while let Some((worker, mut task, view, waiter)) = shared.backlog.next(is_patient) {
        prover.work_for(waiter);
        let (job, mailbox) = (task.job.id, &shared.mailboxes[worker]);
        let mail = match task.awaited {
            Some(file)
                if view.archive().is_missing(&view, file) && follower.want(file) == Prospect::Coming =>
            {
                shared.backlog.postpone(worker, task);
                continue;
            }
            // It has given up its place among its subscriber's jobs, and must ask for another.
            Some(_) => Mail::Ready(job),
            None => match prove(shared, follower, &task, &view, &mut prover) {
                Ok(proved) => {
                    if let Some(stream) = proved.panicked_at() {
                        let (plan, cursor) = (stream.plan(), stream.cursor());
                        tracing::error!(?plan, ?cursor, "refused a query whose proof met a bug");
                    }
                    Mail::Proved(Box::new(proved))
                }
                Err(file) => {
                    task.awaited = Some(file);
                    mailbox.post(Mail::Waiting(job));
                    shared.backlog.postpone(worker, task);
                    continue;
                }
            },
        };
        shared.backlog.remove(worker, job);
        mailbox.post(mail);
    }
}

/// The task's outcome, or a file that is worth waiting for.
fn prove(
    shared: &Shared,
    follower: &Follower,
    task: &Task,
    view: &View,
    prover: &mut Prover,
) -> Result<Proved, FileId> {
    let busy = |reason| Ok(task.decline(Declined::busy(reason)));
    task.run(view, prover).or_else(|file| {
        if shared.health.lock().disk_is_full {
            return busy("this relay's disk is full, so it lacks the history that the query needs");
        }
        let (prospect, file) = match (follower.want(file), task.due_for_vouch()) {
            (Prospect::Gone, Some(due)) => match follower.before_gap(view, due, file) {
                Ok(old) => match task.run_vouched(&old, view, prover) {
                    Ok(proved) => return Ok(proved),
                    Err(earlier) => (follower.want(earlier), earlier),
                },
                Err(prospect) => (prospect, file),
            },
            (prospect, _) => (prospect, file),
        };
        match prospect {
            Prospect::Gone => Ok(task.lack_history(view)),
            Prospect::Late => {
                busy("this relay lacks history that the query needs, and is still trying to fetch it")
            }
            Prospect::Coming => Err(file),
        }
    })
}

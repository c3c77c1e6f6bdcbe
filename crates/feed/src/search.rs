//! Puts one request to the sources in turn.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::caller::{CallError, Callee, Caller};
use crate::fill::Work;
use crate::wire::{Reply, Request};

/// How often the others are asked again while a last resort takes its time.
const ASK_AGAIN: Duration = Duration::from_secs(1);

pub(crate) type Answer = (Callee, Result<Reply, CallError>);

/// A call to a last resort may take a minute, since its line may just be slow. So that one holds nothing up: it runs
/// beside further calls to whoever else is, or has become, worth asking. Dropping the search hangs up.
pub(crate) struct Search<'a> {
    work: &'a Work,
    request: Request,
    queue: VecDeque<Callee>,
    /// At most one call, and to whom.
    patient: JoinSet<Answer>,
    awaited: Option<Arc<str>>,
}

impl<'a> Search<'a> {
    pub fn new(work: &'a Work, request: Request) -> Self {
        Self { work, request, queue: work.sources().into(), patient: JoinSet::new(), awaited: None }
    }

    /// The next source's answer, until all have given one.
    pub async fn next(&mut self, caller: &mut Caller) -> Option<Answer> {
        loop {
            if let Some(source) = self.queue.pop_front_if(|source| !source.last_resort) {
                let reply = caller.call(&source, &self.request).await;
                return Some((source, reply));
            }
            if self.patient.is_empty() {
                let (source, request, mut caller) =
                    (self.queue.pop_front()?, self.request.clone(), caller.another());
                self.awaited = Some(source.address.clone());
                self.patient.spawn(async move {
                    let reply = caller.call(&source, &request).await;
                    (source, reply)
                });
            }
            tokio::select! {
                answer = self.patient.join_next() => return answer?.ok(),
                () = sleep(ASK_AGAIN) => {}
            }
            let is_other =
                |source: &Callee| !source.last_resort && self.awaited.as_ref() != Some(&source.address);
            let others = Vec::from_iter(self.work.sources().into_iter().filter(is_other));
            self.queue = others.into_iter().chain(std::mem::take(&mut self.queue)).collect();
        }
    }
}

//! The calls that a relay makes for its [`Receiver`](crate::receiver::Receiver), on the history thread.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use tickproof_core::{Epoch, Keyring, Nanos, Rejection, SECOND, SignedHead};
use tickproof_forest::{Checkpoint, ForestError, Kept, PAGE_EPOCHS, SignedEpoch, View};
use tokio::sync::{Mutex, oneshot};
use tokio::time::timeout;

use super::branches;
use super::context::{Context, Done};
use super::motion;
use super::rebuild::{Job, Jump, Refused};
use crate::caller::{MAX_DATA_BYTES, Source, decode, read_epochs};
use crate::pace::now;
use crate::wire::{Fork, KeyedHead, Lack, Reply, Request, Signed};

/// How long a call for epochs may take. Those that it has brought by then count.
const FETCH_TIME: Duration = Duration::from_secs(10);
/// A checkpoint that has been held back while so many epochs were signed is fetched again.
const MAX_HELD_EPOCHS: u64 = 20 * PAGE_EPOCHS;
/// How long upstreams must lack a relay's newest head, with none showing one, before it goes by their stints alone.
const UNSHOWN_TIME: Nanos = 3 * SECOND;

/// What an upstream shows of the way from a relay's newest head to its checkpoint.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Shown {
    /// It has that head too, or keeps none so old, or the relay has none.
    Enough,
    /// No upstream has that epoch any more.
    Lost,
    /// It has another head, or cannot say yet.
    Nothing,
}

pub(super) async fn fetch(context: Arc<Context>, from: usize, range: Range<Epoch>) {
    motion::allow(&context, range.end).await;
    let done = context.done.clone();
    let take = move |epoch, packed| _ = done.send(Done::Fetched(from, Ok((epoch, packed))));
    let talk =
        context.sources[from].talk(&context.node, async move |socket| read_epochs(socket, range, take).await);
    let gave_all = matches!(timeout(FETCH_TIME, talk).await, Ok(Ok(true)));
    let _ = context.done.send(Done::Fetched(from, Err(gave_all)));
}

/// Moves the forest to the first checkpoint, of `oldest` or later, that verifies and continues from `held`.
pub(super) async fn jump(
    context: Arc<Context>,
    jobs: mpsc::Sender<Job>,
    oldest: Epoch,
    held: Option<SignedHead>,
) {
    let is_stuck = context.node.standing.lock().stuck.is_some();
    if held.is_some() && !is_stuck && context.node.view().is_some_and(|view| !may_leave(&view)) {
        context.done.send(Done::Jumped(None)).ok();
        return;
    }
    motion::allow(&context, oldest).await;
    // Only the first checkpoint that holds may move the forest.
    let (context, jobs) = (&context, &Mutex::new(jobs));
    let attempt = |from: usize| async move {
        match try_jump(context, from, jobs, oldest, held).await {
            Ok(latest) => latest,
            // The first checkpoint under a new key comes with the page's end.
            Err(Rejection::RetiredKey(_)) => None,
            Err(rejection) => context.sources[from].blame(&context.node, "a checkpoint", rejection),
        }
    };
    let latest = Source::first_of(&context.sources, attempt).await;
    if let Some(latest) = &latest {
        tracing::info!(epoch = latest.epoch().0, "started from a checkpoint");
    }
    let _ = context.done.send(Done::Jumped(latest));
}

/// A witness does not jump from epochs that it may have confirmed, and replays all later ones instead. Files are proven from
/// the newest head backwards, and hold only whole pages. So until it had filled the gap, a recovery could not use them.
fn may_leave(view: &View) -> bool {
    let kept = view.archive().kept();
    kept != Kept::UNKNOWN && view.end().0 <= kept.owed.saturating_mul(PAGE_EPOCHS)
}

async fn try_jump(
    context: &Context,
    from: usize,
    jobs: &Mutex<mpsc::Sender<Job>>,
    oldest: Epoch,
    held: Option<SignedHead>,
) -> Result<Option<Arc<SignedEpoch>>, Rejection> {
    let shown = show_head(context, from, held).await?;
    if shown == Shown::Nothing {
        return Ok(None);
    }
    let Ok(Reply::Data(packed)) = context.sources[from].call(&context.node, &Request::Checkpoint).await
    else {
        return Ok(None);
    };
    let checkpoint: Checkpoint = decode(&packed, MAX_DATA_BYTES)?;
    // It may have lacked the head only because it was behind, and have come to another since.
    if checkpoint.epoch() < oldest
        || (shown == Shown::Lost && show_head(context, from, held).await? == Shown::Nothing)
    {
        return Ok(None);
    }
    let branches = match checkpoint.timeline().0 {
        0 => Vec::new(),
        _ => branches::fetch(&context.node, &context.sources[from]).await,
    };
    let announced = || context.progress.announced.load(Relaxed);
    let before = announced();
    motion::allow(context, Epoch(checkpoint.epoch().0.saturating_add(1))).await;
    // An outage may have been signed meanwhile, all of which the relay would then replay.
    if announced() > before + MAX_HELD_EPOCHS {
        return Box::pin(try_jump(context, from, jobs, oldest, held)).await;
    }
    let ((done, jumped), jobs) = (oneshot::channel(), jobs.lock().await);
    let _ = jobs.send(Job::Jump(Jump { checkpoint, branches, is_given_up: held.is_none() }, done));
    match jumped.await {
        Ok(Ok(view)) => {
            if let Some(held) = held.filter(|_| shown == Shown::Lost) {
                let epoch = held.head.epoch.0;
                tracing::warn!(
                    epoch,
                    "no upstream has this relay's last epoch, so only the stints have been compared"
                );
            }
            Ok(view.latest().cloned())
        }
        Ok(Err(Refused::Unfit(ForestError::Rejected(rejection)))) => Err(rejection),
        Ok(Err(Refused::Forked(fork))) => {
            let _ = context.done.send(Done::Fork(from, fork));
            Ok(None)
        }
        _ => Ok(None),
    }
}

/// Asks an upstream for the head `held`. A checkpoint's stints show every branch but those of earlier releases.
async fn show_head(context: &Context, from: usize, held: Option<SignedHead>) -> Result<Shown, Rejection> {
    let Some(held) = held else { return Ok(Shown::Enough) };
    let epoch = held.head.epoch;
    let other: SignedEpoch =
        match context.sources[from].call(&context.node, &Request::Epochs(epoch..epoch.next())).await {
            Ok(Reply::Epoch(_, packed)) => Signed::unpack(&packed)?,
            Ok(Reply::Lacking(Lack::Expired)) => return Ok(Shown::Enough),
            Ok(Reply::Lacking(Lack::Missing)) => return Ok(note_unshown(context, epoch)),
            _ => return Ok(Shown::Nothing),
        };
    if other.epoch() != epoch {
        return Err(Rejection::OutOfPlace { expected: epoch, got: other.epoch() });
    }
    if other.head.head != held.head {
        KeyedHead::of(&other).verify(&mut Keyring::new(context.node.feed, held.head.serial))?;
        let _ = context.done.send(Done::Fork(from, Box::new(Fork { held, other: other.head })));
    }
    *context.unshown_since.lock() = None;
    Ok(if other.head.head == held.head { Shown::Enough } else { Shown::Nothing })
}

fn note_unshown(context: &Context, epoch: Epoch) -> Shown {
    let mut unshown = context.unshown_since.lock();
    let (_, since) = unshown.filter(|(of, _)| *of == epoch).unwrap_or((epoch, now()));
    *unshown = Some((epoch, since));
    if now() < since + UNSHOWN_TIME { Shown::Nothing } else { Shown::Lost }
}

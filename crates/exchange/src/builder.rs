//! The thread that builds each closed epoch's trees, head and quotes, in memory, and tells the members of them.
//!
//! It runs beside the [signing thread](crate::sealer). In a burst the next epoch is closed before a head is recorded,
//! and that head would otherwise wait to be signed until every epoch before its record was built.

use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use tickproof_core::{Digest, Feed, Format, Nonce, Signer};
use tickproof_forest::{Body, Draft, PAGE_EPOCHS, Tip, View};

use crate::agreement::Agreement;
use crate::halt::Halt;
use crate::host::{Host, RealHost};

/// Orders that may wait. A longer queue would hide a backlog from the sequencer.
const QUEUE: usize = 1;

const STOPPED: &str = "the building thread has stopped";

/// What an epoch is built from.
#[derive(Clone)]
pub(crate) struct Contents {
    pub(crate) format: Format,
    pub(crate) body: Body,
    pub(crate) nonce_roots: Vec<Nonce>,
    pub(crate) signer: Arc<Signer>,
}

/// An epoch that lacks only its signature.
pub(crate) struct Built {
    pub(crate) draft: Draft,
    pub(crate) head: Digest,
    pub(crate) at_ns: u64,
}

/// The way to the thread. Dropping it waits until all that was ordered is built and announced.
pub(crate) struct Builder {
    running: Option<(mpsc::SyncSender<Vec<Contents>>, JoinHandle<()>)>,
    built: mpsc::Receiver<Vec<Built>>,
}

impl Builder {
    /// It builds the epochs after `view`.
    pub(crate) fn start(
        view: &View,
        agreement: Arc<Agreement>,
        host: Arc<dyn Host>,
        halt: Halt,
    ) -> Result<Self> {
        let ((orders, queue), (done, built)) = (mpsc::sync_channel(QUEUE), mpsc::channel());
        let (feed, mut tip) = (*view.feed(), view.tip());
        let thread = thread::Builder::new().name("builder".into()).spawn(move || {
            let work = |order: Vec<Contents>| -> Result<()> {
                // A whole page at once is an outage, which nobody follows live.
                tip.has_quotes = order.len() < PAGE_EPOCHS as usize;
                let epochs = order.into_iter().map(|contents| build(&feed, &mut tip, contents));
                let mut epochs = epochs.collect::<Result<Vec<_>>>()?;
                epochs.iter_mut().for_each(|epoch| host.after_building(&mut epoch.draft));
                agreement.announce(epochs.iter().map(|epoch| (epoch.head, epoch.draft.quotes_digest())));
                done.send(epochs).ok();
                Ok(())
            };
            if let Err(error) = queue.iter().try_for_each(work) {
                halt.because(&error.context("this node signs and acknowledges nothing more"));
            }
        })?;
        Ok(Self { running: Some((orders, thread)), built })
    }

    /// Has the next epochs built, and announced together.
    pub(crate) fn order(&self, epochs: Vec<Contents>) -> Result<()> {
        self.running.as_ref().and_then(|(orders, _)| orders.send(epochs).ok()).context(STOPPED)
    }

    /// Waits for the epochs of the oldest order that has not been taken.
    pub(crate) fn take(&self) -> Result<Vec<Built>> {
        self.built.recv().context(STOPPED)
    }

    /// Waits until it announces nothing more.
    pub(crate) fn stop(&mut self) {
        if let Some((orders, thread)) = self.running.take() {
            drop(orders);
            thread.join().ok();
        }
    }
}

impl Drop for Builder {
    fn drop(&mut self) {
        self.stop();
    }
}

fn build(
    feed: &Feed,
    tip: &mut Tip,
    Contents { format, body, nonce_roots, signer }: Contents,
) -> Result<Built> {
    tip.format = format;
    let draft = tip.draft(body, nonce_roots, signer.delegation().serial)?;
    Ok(Built { head: draft.head().digest(feed), draft, at_ns: RealHost.wall_ns() })
}

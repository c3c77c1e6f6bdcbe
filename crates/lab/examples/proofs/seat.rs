//! One subscriber and its relay's side of it.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tickproof_core::evidence::{Anchor, Bundle, Claim};
use tickproof_core::{Answer, Epoch, Feed, Keyring, Query, Subscription};
use tickproof_forest::{Packing, Prover, Stream, View};

/// What a relay's train holds.
const PACKING: Packing = Packing { budget_bytes: 40_000, delegation: false };

#[derive(Clone, Default)]
pub struct Seat {
    pub subscriptions: Vec<Subscription>,
    streams: Vec<Stream>,
    bundles: Vec<u8>,
}

/// With `NO_QUOTES` in the environment, that of a subscriber of release 0.5.0.
fn stream(own: &Subscription) -> Result<Stream> {
    Ok(Stream::new(own.plan().clone(), own.cursor())?.reading_quotes(std::env::var_os("NO_QUOTES").is_none()))
}

impl Seat {
    pub fn new(feed: &Feed, queries: &[String], first: Epoch) -> Result<Self> {
        let mut seat = Self::default();
        queries.iter().try_for_each(|query| seat.add(feed, &query.parse()?, first)).map(|()| seat)
    }

    pub fn add(&mut self, feed: &Feed, query: &Query, first: Epoch) -> Result<()> {
        let own = Subscription::new(feed, query, first)?;
        self.streams.push(stream(&own)?);
        self.subscriptions.push(own);
        Ok(())
    }

    pub fn remove(&mut self, index: usize) {
        self.subscriptions.remove(index);
        self.streams.remove(index);
    }

    /// Moves to a relay that knows only its cursors.
    pub fn fail_over(&mut self) -> Result<()> {
        self.streams = self.subscriptions.iter().map(stream).collect::<Result<_>>()?;
        Ok(())
    }

    pub fn is_due(&self, view: &View) -> bool {
        self.streams.iter().any(|stream| stream.due() < view.end())
    }

    pub fn locality(&self) -> u32 {
        self.streams[0].locality()
    }

    /// Proves what is due, or stops once past `most_bytes`. Returns the bytes and the time that it took.
    pub fn prove(
        &mut self,
        view: &View,
        prover: &mut Prover,
        most_bytes: usize,
    ) -> Result<(usize, Duration)> {
        self.bundles.clear();
        let started = Instant::now();
        while self.is_due(view) && self.bundles.len() <= most_bytes {
            let packed = prover.bundle(view, (0..).zip(&mut self.streams), PACKING, &mut self.bundles);
            ensure!(packed.updates > 0 && packed.failed.is_empty(), "nothing was proven: {packed:?}");
        }
        Ok((self.bundles.len(), started.elapsed()))
    }

    /// Verifies that. Returns the results and the time that it took, signatures included.
    pub fn verify(&mut self, keyring: &Keyring) -> Result<(Vec<Answer>, Duration)> {
        let (mut keyring, mut answers, started) = (keyring.clone(), Vec::new(), Instant::now());
        for claim in Bundle::new(&self.bundles) {
            if let Claim::Update { anchor, update, .. } = claim? {
                if let Anchor::Quoted(frame) = &anchor {
                    frame.restore(|id| self.subscriptions.get(id as usize));
                }
                answers.extend(self.subscriptions[update.id as usize].accept(
                    &mut keyring,
                    &anchor,
                    &update,
                )?);
            }
        }
        let took = started.elapsed();
        self.bundles.shrink_to(1 << 16);
        Ok((answers, took))
    }
}

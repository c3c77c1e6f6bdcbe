//! The newest epochs, as they are sent.

use std::collections::VecDeque;
use std::sync::Arc;

use tickproof_core::Epoch;
use tickproof_forest::SignedBody;

use crate::wire::{KeyedHead, Packed, Parcel};

/// Epochs kept for followers, and the bytes of their bodies beside the newest's.
const KEPT: (usize, usize) = (64, 64 << 20);

#[derive(Default)]
pub(super) struct Recent {
    /// Consecutive. One whose body came ahead has its two portions, which are sent so that it is never packed again.
    epochs: VecDeque<(Parcel, Option<[Arc<Packed>; 2]>)>,
    /// The body of the epoch after those, if it has come ahead.
    ahead: Option<Parcel<SignedBody>>,
    /// What one copy of the newest epoch takes.
    pub copy_bytes: usize,
}

impl Recent {
    pub fn oldest(&self) -> Epoch {
        self.epochs.front().map_or(Epoch(0), |(oldest, _)| oldest.signed().epoch())
    }

    pub fn end(&self) -> Epoch {
        Epoch(self.oldest().0 + self.epochs.len() as u64)
    }

    pub fn newest(&self) -> Option<KeyedHead> {
        self.epochs.back().map(|(newest, _)| KeyedHead::of(newest.signed()))
    }

    /// Takes the first body for the next epoch, and gives what is now to be sent.
    pub fn add_body(&mut self, body: Parcel<SignedBody>) -> Option<Arc<Packed>> {
        (body.signed().epoch() == self.end() && self.ahead.is_none()).then(|| {
            self.copy_bytes = body.packed().bytes.len();
            self.ahead.insert(body).packed().clone()
        })
    }

    /// The same for an epoch, unless a later one is held. One that leaves a gap replaces all the others.
    pub fn add(&mut self, whole: Parcel) -> Option<Arc<Packed>> {
        let (signed, mut bytes) = (Some(whole.signed()).filter(|it| it.epoch() >= self.end())?, 0);
        let fits = |(held, _): &&(Parcel, _)| {
            bytes += held.signed().body.bytes().len();
            bytes <= KEPT.1 && signed.epoch() == self.end()
        };
        let kept = self.epochs.iter().rev().take(KEPT.0 - 1).take_while(fits).count();
        self.epochs.drain(..self.epochs.len() - kept);
        let is_its_body = |ahead: &Parcel<SignedBody>| {
            (ahead.signed().epoch(), &ahead.signed().body) == (signed.epoch(), &signed.body)
        };
        let portions =
            self.ahead.take().filter(is_its_body).map(|body| [body.packed().clone(), whole.rest()]);
        let last = portions.as_ref().map_or_else(|| whole.packed(), |[_, rest]| rest).clone();
        self.copy_bytes = last.bytes.len() + portions.as_ref().map_or(0, |[body, _]| body.bytes.len());
        self.epochs.push_back((whole, portions));
        Some(last)
    }

    /// What there is of an epoch for a follower that has, or has not, been sent a body for it.
    pub fn next_of(&self, epoch: Epoch, has_body: bool) -> Option<&Arc<Packed>> {
        match self.epochs.get(usize::try_from(epoch.0.checked_sub(self.oldest().0)?).ok()?) {
            Some((_, Some(portions))) => Some(&portions[usize::from(has_body)]),
            Some((whole, None)) => Some(whole.packed()),
            None => self.ahead.as_ref().filter(|_| !has_body && epoch == self.end()).map(Parcel::packed),
        }
    }
}

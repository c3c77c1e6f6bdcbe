//! Proves what was signed of the sources for the results of an update that ends before the newest run of them, or at the
//! edge of a fixed interval. See `journal/publishers-progress.md`.

use tickproof_core::codec::Encoded;
use tickproof_core::proof::words::shown;
use tickproof_core::{Epoch, Standing};

use super::table::put_table_paths;
use super::{Prover, Stream};
use crate::market::Item;
use crate::{Unavailable, Unproven, View};

impl Stream {
    /// Whether its next update may have to show words, under a signature with this standing.
    #[inline]
    pub(super) fn may_need_words(&self, standing: Option<Standing>) -> bool {
        standing.is_some_and(|standing| {
            self.plan.interval.is_some() || self.schedule.next_end(self.known) <= standing.since.0
        })
    }
}

impl Prover {
    /// Has the update that `prove` makes start with the words that it needs. On an error the stream is as it was.
    #[inline]
    pub(super) fn after_words(
        &mut self,
        view: &View,
        stream: &mut Stream,
        prove: impl FnOnce(&mut Self, &mut Stream) -> Result<bool, Unproven>,
    ) -> Result<bool, Unproven> {
        let Some(standing) = view.standing().filter(|it| stream.may_need_words(Some(*it))) else {
            return prove(self, stream);
        };
        let (before, start, places) = (stream.clone(), self.proofs.len(), self.places.len());
        if !prove(self, stream)? {
            return Ok(false);
        }
        let mut update = self.updates.pop().expect("one was proven");
        // An update under an earlier head is one that needs none.
        if update.edge == view.state.end {
            let words = words(view, &before, update.epochs.clone(), &standing).inspect_err(|_| {
                *stream = before.clone();
                self.proofs.truncate(start);
                self.places.truncate(places);
            })?;
            let [front, back] = update.proof.map(|part| part.start + words.len()..part.end + words.len());
            (update.proof, update.has_words) = ([start..front.end, back], !words.is_empty());
            self.proofs.splice(start..start, words);
        }
        self.updates.push(update);
        Ok(true)
    }
}

/// The words that an update of these epochs shows, and their paths to the view's head.
#[cold]
fn words(
    view: &View,
    Stream { plan, schedule, .. }: &Stream,
    epochs: std::ops::Range<u64>,
    standing: &Standing,
) -> Result<Vec<u8>, Unavailable> {
    let newest = view.state.word.expect("a view with a standing has a word");
    let words = shown((plan, schedule), epochs, standing, |epoch: Epoch| match epoch < newest.began {
        true => Ok(newest),
        false => {
            view.with_tables(epoch.0 + 1, |tables| *tables.word(epoch).expect("no later epoch lacks one"))
        }
    })?;
    let (mut out, mut paths) = (Vec::new(), Vec::new());
    for word in &words {
        word.encode(&mut out);
        paths.push(Vec::from_iter(view.market_path(word.epoch.0 + 1, Item::Word)?.0.into_iter().rev()));
    }
    if !words.is_empty() {
        put_table_paths(view, paths.iter().map(Vec::as_slice), &mut out);
    }
    Ok(out)
}

//! Reads the words that an update starts with, and tells each of its results what they say of the sources.

use super::Root;
use crate::codec::{Encoded, Reader};
use crate::evidence::Update;
use crate::proof::plan::Plan;
use crate::proof::schedule::Schedule;
use crate::proof::words::shown;
use crate::{Answer, Epoch, Feed, Rejection, Standing, Word};

/// All that is known of the sources for one update's results.
pub(crate) struct Words {
    /// That of the signature. Under a signed node, it is checked only with the rest of the update.
    standing: Standing,
    /// Newest first. They have been proven.
    words: Vec<Word>,
}

impl Words {
    /// For an update that needs none.
    pub fn of_signature(standing: Standing) -> Self {
        Self { standing, words: Vec::new() }
    }

    /// Takes them from the start of an update whose place has been checked, and returns the rest of its proof.
    pub fn read<'a>(
        query: (&Plan, &Schedule),
        root: &Root<'_>,
        standing: Standing,
        update: &Update<'a>,
    ) -> Result<(Self, &'a [u8]), Rejection> {
        let reader = &mut Reader::new(update.proof);
        let words = shown(query, update.from.0..update.to.0, &standing, |epoch| {
            let word = Word::decode(reader)?;
            let fits = word.epoch == epoch || epoch < word.began;
            fits.then_some(word).ok_or(Rejection::Shape("a word of the sources is another epoch's"))
        })?;
        if !words.is_empty() {
            let head = root.head().ok_or(Rejection::Shape("a word of the sources needs a head"))?;
            Root::Head(head).prove(&Vec::from_iter(words.iter().map(Word::digest)), &[], reader)?;
        }
        Ok((Self { standing, words }, reader.rest()))
    }

    /// Call it once the whole update has verified.
    pub fn tell(&self, feed: &Feed, plan: &Plan, answer: &mut Answer) {
        let (epoch, start) =
            (answer.epoch(), answer.start_ns().saturating_sub(feed.genesis_ns) / feed.epoch_ns);
        let covering = self.words.iter().find(|word| (word.standing.since..=word.epoch).contains(&epoch));
        let standing = Some(self.standing).filter(|it| it.since <= epoch).or(covering.map(|it| it.standing));
        let lag_at = |edge: u64| self.words.iter().find(|word| word.epoch == Epoch(edge - 1))?.lag_ms;
        answer.sources = standing.and_then(|standing| standing.over(start));
        answer.lags_ms = plan.lag_edges(epoch.0 + 1).map(|edge| edge.and_then(lag_at));
    }
}

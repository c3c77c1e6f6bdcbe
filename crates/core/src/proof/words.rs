//! Which [words](Word) an update shows.

use std::ops::Range;

use super::plan::Plan;
use super::schedule::Schedule;
use crate::{Epoch, Standing, Word};

/// Has `show` give each word that an update of these `epochs` needs under a signature with this `standing`, and returns
/// them, newest first. Asked for an epoch that has none, `show` gives any word of the feed, which proves that.
///
/// A result needs the standing of its last epoch, which the signature or a later word tells unless a run has begun
/// since. A fixed interval also needs the lag at both its edges.
pub fn shown<E>(
    (plan, schedule): (&Plan, &Schedule),
    epochs: Range<u64>,
    standing: &Standing,
    mut show: impl FnMut(Epoch) -> Result<Word, E>,
) -> Result<Vec<Word>, E> {
    let (mut words, mut since) = (Vec::new(), standing.since.0);
    let earlier_end = |end: &u64| schedule.last_end(end - 1);
    let ends = std::iter::successors(schedule.last_end(epochs.end), earlier_end);
    for end in ends.take_while(|end| *end > epochs.start) {
        let [start_edge, end_edge] = plan.lag_edges(end);
        for edge in end_edge.or((end <= since).then_some(end)).into_iter().chain(start_edge) {
            let word = show(Epoch(edge - 1))?;
            words.push(word);
            if edge <= word.began.0 {
                return Ok(words);
            }
            since = word.standing.since.0;
        }
    }
    Ok(words)
}

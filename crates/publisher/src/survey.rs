//! Finds out, before a stream is opened, whether a source's rows were published under another name.

use tickproof_core::Submission;
use tokio::time::Instant;

use crate::protocol::{Greeting, Listed, Mode, Open, Reply, Survey};
use crate::published::Given;
use crate::search::{Answer, Search};
use crate::{PublishError, PublisherFile};

/// Two sources may well open with the same trade or two, but hardly with this many.
pub(crate) const TELLING_ROWS: u64 = 8;

/// Asks the leader for the publisher's streams, and whether these names have been used. It changes nothing.
pub async fn survey(file: &PublisherFile, names: &[String]) -> Result<Survey, PublishError> {
    let open =
        Open { stream: String::new(), writer: rand::random(), mode: Mode::Reconnect, first_unseen_row: 1 };
    let greeting = Greeting { open, survey: Some(names.to_vec()) };
    let Answer { reply, listed: streams, .. } = Search::new(file)?.ask(&greeting, Instant::now()).await?;
    match reply {
        Reply::Surveyed(used) => Ok(Survey { streams, used: used.map_err(PublishError::Refused)? }),
        _ => Err(PublishError::Refused(
            "its leader cannot list streams; upgrade the exchange's nodes first".into(),
        )),
    }
}

/// A stream that began as a source does.
#[derive(Clone, Copy, Debug)]
pub struct Lookalike<'a> {
    /// The stream.
    pub stream: &'a Listed,
    /// At least this many rows are the same in both.
    pub shared_rows: u64,
}

impl Lookalike<'_> {
    /// Whether the source begins with all the stream's rows, and so could continue it.
    pub fn is_whole(&self) -> bool {
        self.shared_rows == self.stream.summary.rows
    }
}

/// Compares a source with many streams in one pass.
pub struct Lookalikes<'a> {
    given: Given,
    /// Those that have more rows, and have not differed yet. The shortest is last.
    open: Vec<Lookalike<'a>>,
    found: Vec<Lookalike<'a>>,
}

impl<'a> Lookalikes<'a> {
    /// Before the source's first row.
    pub fn new(streams: &'a [Listed]) -> Self {
        let filled = streams.iter().filter(|stream| stream.summary.rows > 0);
        let mut open = Vec::from_iter(filled.map(|stream| Lookalike { stream, shared_rows: 0 }));
        open.sort_by_key(|alike| std::cmp::Reverse(alike.stream.summary.rows));
        Self { given: Given::default(), open, found: Vec::new() }
    }

    /// Takes the source's next trade. False once further ones can change nothing.
    pub fn add(&mut self, trade: &Submission<'_>) -> bool {
        self.given.push(trade);
        let rows = self.given.rows;
        if rows.is_power_of_two() || self.open.last().is_some_and(|alike| alike.stream.summary.rows == rows) {
            self.open.retain_mut(|alike| {
                let agrees = self.given.begin(&alike.stream.summary);
                if agrees == Some(true) {
                    alike.shared_rows = rows;
                }
                let is_over = agrees == Some(false) || alike.stream.summary.rows == rows;
                if is_over && (alike.is_whole() || alike.shared_rows >= TELLING_ROWS) {
                    self.found.push(*alike);
                }
                !is_over
            });
        }
        !self.open.is_empty()
    }

    /// The stream that shares most with the source, if any may hold the source's own rows.
    pub fn finish(self) -> Option<Lookalike<'a>> {
        let longer = self.open.into_iter().filter(|alike| alike.shared_rows > 0);
        self.found.into_iter().chain(longer).max_by_key(|alike| (alike.shared_rows, alike.is_whole()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::Summary;
    use crate::published::tests::{numbers, summary, trade};

    fn shared(streams: &[Summary], source: &[String]) -> Option<u64> {
        let listed =
            |summary: &Summary| Listed { name: String::new(), first_kept_row: 1, summary: summary.clone() };
        let streams = Vec::from_iter(streams.iter().map(listed));
        let mut lookalikes = Lookalikes::new(&streams);
        source.iter().all(|reference| lookalikes.add(&trade(reference)));
        lookalikes.finish().map(|alike| alike.shared_rows)
    }

    #[test]
    #[should_panic(expected = "it passes for a new source")]
    fn an_edited_source_is_recognised_by_a_stream_that_is_older_than_trails() {
        let streams = [Summary { trail: None, ..summary(&numbers(100), 7) }];
        shared(&streams, &[numbers(90), vec!["x".into(); 10]].concat()).expect("it passes for a new source");
    }

    #[test]
    fn an_extended_shortened_or_edited_source_is_recognised_and_one_that_only_opens_alike_is_not() {
        let streams = [summary(&numbers(100), 7), summary(&["other".into()], 1), summary(&[], 1)];
        let edited = |row: usize| [numbers(row - 1), vec!["x".into(); 200]].concat();
        assert_eq!(shared(&streams, &numbers(150)), Some(100));
        assert_eq!(shared(&streams, &numbers(40)), Some(32));
        assert_eq!([1, 3, 9, 100].map(|row| shared(&streams, &edited(row))), [None, None, Some(8), Some(64)]);
        assert_eq!(shared(&[Summary { trail: None, ..streams[0].clone() }], &numbers(150)), Some(100));
    }
}

//! One result, for a settlement price or a look at the market.

use std::future::poll_fn;
use std::sync::Arc;

use tickproof_core::query::SYMBOLS;

use crate::{Answer, Client, Column, Content, Event, Incomplete, Query, QueryError, Start, Value};

/// What [`Client::query`] gives.
#[derive(Clone, Debug)]
pub struct Reply {
    /// The verified result.
    pub answer: Answer,
    /// Whether its window provably ended at most 2 s ago.
    pub fresh: bool,
    /// Who delivered it.
    pub relay: Arc<str>,
}

/// Why a query has no result.
#[derive(Clone, Debug, thiserror::Error)]
pub enum NoReply {
    /// It is not valid.
    #[error(transparent)]
    Query(#[from] QueryError),
    /// No relay will serve it. The reason is partly in a relay's untrusted words.
    #[error("{0}")]
    Ended(String),
    /// The feed's publishers did not keep up through its fixed interval. A caller who accepts that takes the replies from here.
    #[error("{0}")]
    Incomplete(Incomplete, Vec<Reply>),
}

impl Client {
    /// The one result of a query with `DURING`, or the newest of any other. It waits for as long as that takes, and
    /// passes every other event to `other`.
    ///
    /// It uses up no number, so a [`Cursor`](crate::Cursor) stays in step. News of it bears the next one that is free.
    pub async fn query(&mut self, text: &str, other: impl FnMut(Event)) -> Result<Reply, NoReply> {
        text.parse::<Query>()?.check_whole("query_parts")?;
        Ok(self.query_parts(text, other).await?.remove(0))
    }

    /// The same for `DURING … EVERY`, with a result for each part of the interval. All are of one history.
    pub async fn query_parts(
        &mut self,
        text: &str,
        mut other: impl FnMut(Event),
    ) -> Result<Vec<Reply>, NoReply> {
        let query = text.parse::<Query>()?;
        query.check_single()?;
        let (end_ns, mut replies) = (query.interval.map_or(0, |it| it.end), Vec::<Reply>::new());
        let asked = Asked {
            query: self.start(text, if end_ns > 0 { Start::Now } else { Start::Newest })?,
            client: self,
        };
        loop {
            match poll_fn(|context| asked.client.poll_event(context))
                .await
                .expect("a query ends with a result or a reason")
            {
                Event::Result { query, answer, fresh, relay, .. } if query == asked.query => {
                    let is_last = answer.end_ns() >= end_ns;
                    for earlier in replies.iter_mut().take_while(|_| is_last) {
                        earlier.fresh &= asked.client.is_fresh(earlier.answer.epoch());
                    }
                    replies.push(Reply { answer, fresh, relay });
                    if is_last {
                        return match Incomplete::check(replies.iter().map(|reply| &reply.answer)) {
                            Err(why) if end_ns > 0 => Err(NoReply::Incomplete(why, replies)),
                            _ => Ok(replies),
                        };
                    }
                }
                Event::Rewritten { query, .. } if query == asked.query => {
                    return Err(NoReply::Ended(
                        "the exchange has given up the history of earlier parts; ask again".into(),
                    ));
                }
                Event::Ended { query, reason } if query == asked.query => return Err(NoReply::Ended(reason)),
                Event::Started { query, .. } | Event::CaughtUp { query } if query == asked.query => {}
                event => other(asked.client.numbers.renumber(event)),
            }
        }
    }

    /// The symbols that have traded in the last 24 hours, sorted. See [`Self::query`].
    pub async fn symbols(&mut self, other: impl FnMut(Event)) -> Result<Vec<String>, NoReply> {
        let Content::Rows(rows) = self.query(SYMBOLS, other).await?.answer.into_content() else {
            unreachable!("it selects columns")
        };
        let name = |value| if let Value::Symbol(name) = value { Some(String::from(name)) } else { None };
        Ok(rows.iter().filter_map(|row| row.get(Column::Symbol).and_then(name)).collect())
    }
}

/// Ends the query when its wait does, also by being cancelled.
struct Asked<'a> {
    client: &'a mut Client,
    query: crate::QueryId,
}

impl Drop for Asked<'_> {
    fn drop(&mut self) {
        self.client.stop(self.query);
    }
}

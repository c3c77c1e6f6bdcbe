//! Tells the operator of a witness that runs, and whose word does not count.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use tickproof_feed::Visit;
use tickproof_feed::wire::endpoint;
use tokio::time::timeout;

use crate::operator::Operator;
use crate::recovery::relay_heads::HEARING_TIME;

const NO_CREDENTIALS: &str = "it confirms no trade and no start from cold, since it runs without its newest credentials: \
    restart it with those";

const NEW_FOLDER: &str =
    "its folder is new, so it confirms no trade and no start from cold until it has seen the feed move";

impl Operator {
    /// By endpoint, what is wrong with those of these established `witnesses` that answer.
    pub async fn witness_problems(&self, witnesses: &[String]) -> BTreeMap<String, &'static str> {
        let check = async |relay: &String| {
            let ask = async { Visit::start(self.feed(), relay).await?.knowledge(self.feed(), relay).await };
            let (knowledge, issued_ms) = timeout(HEARING_TIME, ask).await.ok()?.ok()?;
            let is_void =
                issued_ms.is_none() || issued_ms.as_ref() < self.file.issued_ms.get(endpoint(relay));
            let problem = is_void.then_some(NO_CREDENTIALS).or(knowledge.is_new.then_some(NEW_FOLDER))?;
            Some((endpoint(relay).to_owned(), problem))
        };
        join_all(witnesses.iter().map(check)).await.into_iter().flatten().collect()
    }
}

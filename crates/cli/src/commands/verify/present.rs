//! Asks the feed whether it has given a receipt's results up since, which no file can show.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use tickproof_client::{Client, Epoch, Event, FeedFile, Start, Tokens, choose_relays};
use tickproof_core::HistoryMark;

use crate::show::harmless;

/// How long relays have to answer.
const PATIENCE: Duration = Duration::from_secs(3);

/// The mark of the last result of each query over a fixed interval, by its text.
pub type Marks = BTreeMap<String, HistoryMark>;

/// Fails if a signature shows that one of those results may be lost. Returns whether all are shown to hold.
#[tokio::main(flavor = "current_thread")]
pub async fn confirm(file: &FeedFile, marks: &Marks, tokens: Option<Tokens>) -> Result<bool> {
    let Ok(options) = choose_relays(file, None) else { return Ok(false) };
    let (mut client, mut texts) = (Client::with(options), BTreeMap::new());
    tokens.into_iter().for_each(|tokens| client.use_tokens(tokens));
    for (text, mark) in marks {
        // A query that resumes after its last result only has its history checked.
        texts.insert(client.subscribe_from(text, Start::Resume(Epoch::MAX, Some(*mark)))?, text);
    }
    let verdict = async {
        let mut is_confirmed = true;
        while let Some(event) = client.next().await {
            match event {
                Event::Rewritten { query, from } => bail!(
                    "every proof holds, but the exchange has since given up its history from {}, so this \
                     result may no longer hold. Ask for it again: {}",
                    from.map_or("an unknown epoch on".into(), |from| format!("epoch {from} on")),
                    harmless(texts[&query])
                ),
                Event::Ended { .. } => is_confirmed = false,
                _ => {}
            }
        }
        Ok(is_confirmed)
    };
    tokio::time::timeout(PATIENCE, verdict).await.unwrap_or(Ok(false))
}

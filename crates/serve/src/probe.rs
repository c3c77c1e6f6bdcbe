//! A small query of the server's own, which shows whether relays give fresh results even while nobody asks for any.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tickproof_client::{Ages, Epoch, Event, Timeline};

use crate::hub::Hub;

/// The pause after every relay has refused it for good.
const RETRY: Duration = Duration::from_secs(5);

/// The epoch and the timeline of its last result, and what judges that.
#[derive(Default)]
pub(crate) struct Probe(Mutex<Option<(Epoch, Timeline, Ages)>>);

impl Probe {
    pub fn check(&self) -> Result<(), String> {
        self.timeline().map(drop).ok_or_else(|| "no relay gives fresh results".into())
    }

    /// The feed's present timeline, if a fresh result shows it.
    pub fn timeline(&self) -> Option<Timeline> {
        self.0.lock().and_then(|(epoch, timeline, ages)| ages.is_fresh(epoch).then_some(timeline))
    }

    pub fn ages(&self) -> Ages {
        self.0.lock().map(|(.., ages)| ages).unwrap_or_default()
    }
}

/// Keeps the hub's probe current. It also logs the news of relays, once for all subscriptions.
pub(crate) async fn follow(hub: Arc<Hub>) {
    let (whole_ms, rest_ns) = (hub.feed.epoch_ns / 1_000_000, hub.feed.epoch_ns % 1_000_000);
    let query = format!("SELECT count FROM trades WINDOW {whole_ms}.{rest_ns:06}ms");
    loop {
        let mut client = hub.new_client();
        client.subscribe(&query).expect("one epoch is a window");
        while let Some(event) = client.next().await {
            hub.share_knowledge(&mut client);
            match event {
                Event::Result { answer, .. } => {
                    hub.note_era(answer.mark().era());
                    *hub.probe.0.lock() = Some((answer.epoch(), answer.mark().timeline(), client.ages()));
                }
                Event::Started { .. } => {}
                event => tracing::warn!(?event, "news of the feed"),
            }
        }
        tokio::time::sleep(RETRY).await;
    }
}

//! Listed relays that keep their links and send a busy relay's roots of nonces, but take no epochs.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use tickproof_core::{Digest, FeedFile};
use tickproof_feed::Credentials;
use tickproof_feed::wire::{self, Receipt, Reply, Request};
use tokio::io::BufReader;
use tokio::task::JoinSet;
use tokio::time::interval;

use crate::TICK_NS;

/// A relay sends a receipt on each link once in so many ticks.
const RECEIPT_TICKS: u32 = 10;

/// Of all stand-ins together.
#[derive(Default)]
pub struct Roots {
    pub offered: AtomicU64,
    pub answered: AtomicU64,
}

/// Plays the relays at these places in the list, until one of their links fails.
#[tokio::main(worker_threads = 2)]
pub async fn play(file: FeedFile, relays: Vec<(usize, Credentials)>, roots: Arc<Roots>) -> Result<()> {
    let mut links = JoinSet::new();
    for (place, credentials) in relays {
        for (number, upstream) in file.upstreams.iter().enumerate() {
            let socket = wire::connect(upstream, (file.feed.id, 0), true, Some(&credentials)).await?;
            let ((reader, mut writer), roots) = (socket.into_split(), roots.clone());
            links.spawn(count_answers(BufReader::new(reader), roots.clone()));
            let is_home = number == place % file.upstreams.len();
            links.spawn(async move {
                let stride = if is_home { 1 } else { RECEIPT_TICKS };
                let mut ticks = interval(Duration::from_nanos(TICK_NS) * stride);
                for tick in (0..RECEIPT_TICKS).step_by(stride as usize).cycle() {
                    ticks.tick().await;
                    let receipt = (tick == 0).then(|| Request::Receipt(Receipt::default()));
                    let root = is_home.then(|| Request::Nonces(vec![Digest(rand::random())]));
                    let frames = Vec::from_iter(receipt.iter().chain(&root).flat_map(Request::frame));
                    wire::write_frame(&mut writer, &frames).await?;
                    roots.offered.fetch_add(is_home.into(), Relaxed);
                }
                Ok(())
            });
        }
    }
    links.join_next().await.unwrap_or(Ok(Ok(())))?
}

async fn count_answers(mut reader: impl tokio::io::AsyncRead + Unpin, roots: Arc<Roots>) -> Result<()> {
    loop {
        let reply = wire::read_reply(&mut reader, usize::MAX).await?;
        roots.answered.fetch_add(matches!(reply, Reply::Time(_)).into(), Relaxed);
    }
}

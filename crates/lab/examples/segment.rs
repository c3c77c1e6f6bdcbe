//! Builds one provable, price-indexed segment of 40,000 trades, and the same with `nmt-rs`.
//!
//! `cargo run --release --example segment`

use std::hint::black_box;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use nmt_rs::simple_merkle::db::{MemDb, NoopDb, PreimageDb};
use nmt_rs::{NamespaceId, NamespaceMerkleHasher, NamespaceMerkleTree, NamespacedHash, NamespacedSha2Hasher};
use tickproof_core::{Digest, Epoch, Feed, PublicKey, Seq};
use tickproof_forest::Batch;
use tickproof_lab::market::{Fill, Market, MarketSpec};

const EPOCHS: i64 = 50;

/// Each fill with its time in the epoch.
type Trades = [(u64, Fill)];

fn ours(market: &Market, trades: &Trades) {
    let feed =
        Feed { id: Digest::default(), root_key: PublicKey([0; 32]), genesis_ns: 0, epoch_ns: 100_000_000 };
    let mut batch = Batch::new(Seq(1));
    trades.iter().for_each(|(time_ns, fill)| batch.push(*time_ns, &market.submission(fill)));
    black_box(batch.index(&feed, Epoch(0)));
}

/// The price is the namespace, so that a price range can be proven complete.
fn theirs<Db: PreimageDb<NamespacedHash<8>>>(trades: &Trades) -> Result<()> {
    let mut sorted: Vec<(u64, &(u64, Fill))> = (1..).zip(trades).collect();
    sorted.sort_by_key(|(_, (_, fill))| fill.price);
    let hasher = NamespacedSha2Hasher::with_ignore_max_ns(false);
    let mut tree = NamespaceMerkleTree::<Db, _, 8>::with_hasher(hasher);
    for (seq, (time_ns, fill)) in sorted {
        let leaf = [seq, *time_ns, fill.qty.0, fill.side as u64].map(u64::to_be_bytes);
        tree.push_leaf(leaf.as_flattened(), NamespaceId(fill.price.0.to_be_bytes()))
            .map_err(|error| anyhow!(error))?;
    }
    black_box(tree.root());
    Ok(())
}

fn main() -> Result<()> {
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
    let market = Market::new(&MarketSpec { rate: 400_000, symbols: 1, ..Default::default() }, 1)?;
    let mut times = [Duration::ZERO; 3];
    for epoch in 0..EPOCHS {
        let mut trades = Vec::new();
        for ms in 0..100 {
            let mut fills = Vec::new();
            market.slice(100 * epoch + ms, &mut fills);
            trades.extend(fills.into_iter().map(|fill| (ms as u64 * 1_000_000, fill)));
        }
        let started = Instant::now();
        ours(&market, &trades);
        let built = Instant::now();
        theirs::<MemDb<_>>(&trades)?;
        let stored = Instant::now();
        theirs::<NoopDb>(&trades)?;
        times = [times[0] + (built - started), times[1] + (stored - built), times[2] + stored.elapsed()];
    }
    let [ours, theirs, root] = times.map(|time| time.as_secs_f64() * 1e3 / EPOCHS as f64);
    println!(
        "tickproof {ours:.2} ms, nmt-rs {theirs:.2} ms ({root:.2} for its root alone): {:.1} times",
        theirs / ours
    );
    Ok(())
}

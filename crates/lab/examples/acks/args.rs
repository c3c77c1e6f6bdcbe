//! The command line.

use std::path::PathBuf;

use clap::{Parser, ValueEnum};
use tickproof_lab::market::MarketSpec;

#[derive(Parser)]
pub struct Args {
    #[arg(long, default_value = "target/release/tickproof")]
    pub program: PathBuf,
    #[arg(long, default_value_t = 3)]
    pub nodes: usize,
    /// Relays that follow the feed, without subscribers
    #[arg(long, default_value_t = 0, conflicts_with = "round_trip")]
    pub relays: usize,
    /// Trades a second, shared among the publishers
    #[arg(long, default_value_t = 400_000)]
    pub rate: u64,
    #[arg(long, default_value_t = 1)]
    pub publishers: u64,
    /// Symbols that trade, and that traded before an outage
    #[arg(long, default_value_t = MarketSpec::default().symbols)]
    pub symbols: u32,
    /// Symbols that trade once at the start; costs are then reported from --after on
    #[arg(long, conflicts_with_all = ["fault", "slow", "restore"])]
    pub listed: Option<u32>,
    #[arg(long, default_value_t = 20)]
    pub seconds: u64,
    #[arg(long, default_value_t = 10, value_name = "SECONDS")]
    pub after: u64,
    /// What to do to the leader, again and again
    #[arg(long)]
    pub fault: Option<Fault>,
    /// Milliseconds between the nodes, which then run in network namespaces with CUBIC
    #[arg(long)]
    pub round_trip: Option<u64>,
    /// Percent of packets lost each way
    #[arg(long, default_value_t = 0.0, requires = "round_trip")]
    pub loss: f64,
    /// Publishers are as far from every node, and not beside them
    #[arg(long, requires = "round_trip")]
    pub far_publishers: bool,
    /// Slows a follower from --after on; a link needs --round-trip, which may be 0
    #[arg(long, conflicts_with = "fault")]
    pub slow: Option<Slow>,
    /// Slows the leader instead
    #[arg(long, requires = "slow")]
    pub leader: bool,
    /// The exchange has been stopped for this long when it starts
    #[arg(long, value_name = "SECONDS")]
    pub outage: Option<u64>,
    /// Takes a backup at --after, and as much later erases every node and restores it
    #[arg(long, requires = "relays", conflicts_with_all = ["fault", "slow"])]
    pub restore: bool,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Slow {
    /// 6 MB/s each way
    Link,
    /// The same for every node
    EveryLink,
    /// The same for the one link that the publishers share, and for no node
    PublishersLink,
    /// Each sync takes 700 ms, by strace
    Disk,
    /// It runs for 2 ms in 50
    Processor,
    /// It is killed, for comparison
    Dead,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Fault {
    Kill,
    Pause,
    Wipe,
}

//! `tickproof demo`.

mod page;
mod screen;
mod script;
mod show;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use tickproof_client::Client;
use tickproof_client::{Choice, Options};
use tickproof_lab::cluster::{Cluster, Spec};
use tickproof_lab::load;
use tickproof_lab::market::{Market, MarketSpec};
use tickproof_publisher::{Publisher, PublisherFile, Start};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::Instant;

use self::page::Page;
use self::show::{QUERIES, Show};
use crate::{output, signals};

/// Leaves most of two cores free, with eight nodes each handling every trade.
const RATE: u64 = 20_000;
const SYMBOLS: u32 = 1000;
/// A market in which COPPER trades on both sides of 9,100 from the start.
const SEED: u64 = 2;
/// Twice the longest window, so that a demo left running fills no disk.
const RETENTION_S: u64 = 600;
/// How long it runs when nobody is there to stop it: the whole script, and a little more.
const PIPED_LENGTH: Duration = Duration::from_secs(13);

/// See it work: a local network, live verified queries, a lie caught and failovers
///
/// Runs three exchange nodes and four relays as real processes in a temporary folder, and removes them all
/// at the end. It also offers a page on this machine that verifies your own queries in the browser.
#[derive(clap::Args)]
pub struct Args {
    /// How long to run [default: until Ctrl-C in a terminal, otherwise 13]
    #[arg(long, value_name = "N", value_parser = crate::seconds::parse)]
    seconds: Option<Duration>,
    /// The port of the page [default: any that is free]
    #[arg(long)]
    port: Option<u16>,
}

pub fn run(args: Args) -> Result<()> {
    // It outlives the runtime, and so every task that keeps the cluster going.
    let dir = tempfile::Builder::new().prefix("tickproof-demo-").tempdir().context("no temporary folder")?;
    perform(&args, dir.path())
}

#[tokio::main(flavor = "current_thread")]
async fn perform(args: &Args, dir: &Path) -> Result<()> {
    // Caught from here on, so that an early Ctrl-C or a closed terminal also removes the folder.
    let (stop, mut hangup) = (signals::stop()?, signal(SignalKind::hangup())?);
    let length = args.seconds.or((!output::is_terminal()).then_some(PIPED_LENGTH));
    let page = Page::bind(args.port.unwrap_or(0)).await.context("cannot listen on the page's port")?;
    outln!("Starting 3 exchange nodes and 4 relays in {}", dir.display())?;
    let mut spec = Spec::new(std::env::current_exe()?, dir);
    // Each is honest until the script or the page says otherwise.
    spec.liars = (0..spec.relays).map(|relay| (relay, None)).collect();
    spec.retention_s = Some(RETENTION_S);
    spec.relay_args =
        ["--threads", "1", "--keep-trades", &format!("{RETENTION_S}s")].map(String::from).into();
    let cluster = Arc::new(Cluster::start(&spec)?);

    outln!("Try your own queries in a browser: {}", page.url())?;

    let show = Arc::new(Mutex::new(Show::new(cluster.nodes(), cluster.feed_file().feed, page.url())));
    tokio::select! {
        Err(error) = trade(&cluster, &show) => return Err(error.context("the market stopped")),
        Err(error) = subscribe(&cluster, &show) => return Err(error),
        Err(error) = script::play(&cluster, &show, length) => return Err(error),
        Err(error) = page.serve(cluster.clone(), show.clone()) => return Err(error.into()),
        Err(error) = screen::present(&show) => return Err(error),
        () = tokio::time::sleep(length.unwrap_or(Duration::MAX)) => {}
        () = stop => {}
        _ = hangup.recv() => return Ok(()),
    }
    screen::conclude(&mut show.lock())
}

/// Plays the exchange's members.
async fn trade(cluster: &Cluster, show: &Mutex<Show>) -> Result<()> {
    let market = Market::new(&MarketSpec { rate: RATE, symbols: SYMBOLS, ..MarketSpec::default() }, SEED)?;
    let credentials = PublisherFile::load(&cluster.publisher_path())?;
    let (publisher, mut acks) = Publisher::open(&credentials, "demo", Start::New).await?;
    let counting = async {
        while let Some(ack) = acks.next().await? {
            show.lock().trades += ack.count;
        }
        Ok(())
    };
    tokio::try_join!(load::offer(&market, publisher, Instant::now(), 0..i64::MAX), counting)?;
    Ok(())
}

/// Plays a subscriber, who knows the public feed file and nothing else.
async fn subscribe(cluster: &Cluster, show: &Mutex<Show>) -> Result<()> {
    // In order, so that it changes relays only for a fault.
    let mut client =
        Client::direct(Options { choice: Choice::InOrder, ..Options::new(&cluster.feed_file()) });
    for query in QUERIES {
        client.subscribe(query)?;
    }
    while let Some(event) = client.next().await {
        show.lock().apply(event);
    }
    bail!("no relay serves the queries")
}

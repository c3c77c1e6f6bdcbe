//! `tickproof up`.

use std::collections::HashSet;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use tickproof_lab::cluster::{Cluster, Layout, Spec};
use tickproof_lab::liar::Mode;

use crate::exit::BadInput;
use crate::signals;

/// How soon a dead node is reported and reaped.
const CHECK_EVERY: Duration = Duration::from_millis(20);

/// Run a whole network on this machine, each node in its own process
///
/// Prints a line that begins with `ready` once every node serves, and stays until interrupted. It restarts
/// no dead node: run that node's `argv` from nodes.json.
#[derive(clap::Args)]
pub struct Args {
    /// The folder for keys, configs, logs and data. If it holds a cluster, that one is reopened
    #[arg(long)]
    dir: PathBuf,
    /// How many exchange nodes [default: 3]
    #[arg(long, value_name = "N")]
    exchange: Option<usize>,
    /// How many relays [default: 4]
    #[arg(long, value_name = "N")]
    relays: Option<usize>,
    /// How many witnesses, most of which store each trade before it is acknowledged [default: 1]
    #[arg(long, value_name = "N")]
    witnesses: Option<NonZeroUsize>,
    /// Make relay I, counted from 0, lie: drop, forge, alter, replay, swap, skip, lag, stall, garbage or any.
    /// The page on testing has more modes
    #[arg(long, value_name = "I=MODE", value_parser = parse_lie)]
    lie: Vec<(usize, Mode)>,
    /// Use consecutive ports from P, one for each relay, two for each exchange node, and one for each witness [default: free ports]
    #[arg(long, value_name = "P", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// The length of an epoch [default: 100]
    #[arg(long, value_name = "MS")]
    epoch_ms: Option<u64>,
    /// How many seconds of trades the exchange keeps [default: all]
    #[arg(long, value_name = "S")]
    retention_s: Option<u64>,
    /// More arguments for every relay
    #[arg(last = true)]
    relay_args: Vec<String>,
}

fn parse_lie(text: &str) -> Result<(usize, Mode), String> {
    let parts = text.split_once('=').and_then(|(relay, mode)| Some((relay.parse().ok()?, mode)));
    let (relay, mode) = parts.ok_or("expected a relay's number and a mode, such as 0=drop")?;
    Ok((relay, mode.parse::<Mode>().map_err(|error| error.to_string())?))
}

impl Args {
    fn spec(self) -> Result<Spec> {
        let mut spec = Spec::new(std::env::current_exe()?, &self.dir);
        spec.exchange = self.exchange.unwrap_or(spec.exchange);
        spec.relays = self.relays.unwrap_or(spec.relays);
        let witnesses = self.witnesses.map(NonZeroUsize::get);
        spec.witnesses = witnesses.unwrap_or(spec.witnesses);
        spec.epoch_ms = self.epoch_ms.unwrap_or(spec.epoch_ms);
        (spec.base_port, spec.retention_s) = (self.base_port, self.retention_s);
        if let Some(Layout { base_port, topology, .. }) = Layout::load(&self.dir)? {
            spec.relays = topology.relays.len();
            self.check_unchanged("--exchange", self.exchange, Some(topology.exchange.len()))?;
            self.check_unchanged("--relays", self.relays, Some(spec.relays))?;
            self.check_unchanged("--witnesses", witnesses, Some(topology.witnesses().len().max(1)))?;
            self.check_unchanged("--base-port", self.base_port, base_port)?;
            self.check_unchanged("--epoch-ms", self.epoch_ms, Some(topology.epoch_ms))?;
            self.check_unchanged("--retention-s", self.retention_s, topology.retention_s)?;
        }
        for (relay, mode) in self.lie {
            if relay >= spec.relays {
                let count = spec.relays;
                bail!(BadInput(format!("--lie {relay}={mode}: there are {count} relays, counted from 0")));
            }
            spec.liars.insert(relay, Some(mode));
        }
        Ok(Spec { relay_args: self.relay_args, ..spec })
    }

    fn check_unchanged<T: PartialEq + ToString>(
        &self,
        flag: &str,
        given: Option<T>,
        kept: Option<T>,
    ) -> Result<()> {
        if given.is_some() && given != kept {
            let was =
                kept.map_or(format!("without {flag}"), |kept| format!("with {flag} {}", kept.to_string()));
            let dir = self.dir.display();
            bail!(BadInput(format!(
                "the cluster in {dir} was made {was}; leave the flag out, or use a new --dir"
            )));
        }
        Ok(())
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let spec = args.spec()?;
    // Until the handlers are set, a signal ends this process, and with it the nodes.
    let cluster = Cluster::start(&spec)?;
    let mut stop = std::pin::pin!(signals::stop()?);

    for node in cluster.nodes() {
        let liar = spec.liars.iter().find(|(relay, _)| node.name == format!("relay-{relay}"));
        let note = liar.and_then(|(_, mode)| *mode).map(|mode| format!("  lies: {mode}")).unwrap_or_default();
        errln!("{:<11} {:<16} pid {}{note}", node.name, node.address, node.pid);
    }
    let (feed, publisher) = (cluster.feed_path(), cluster.publisher_path());
    outln!("ready: watch --feed {}, publish --to {}; Ctrl-C stops", feed.display(), publisher.display())?;

    let mut reported = HashSet::new();
    while tokio::time::timeout(CHECK_EVERY, &mut stop).await.is_err() {
        for (name, status) in cluster.exited() {
            if reported.insert(name.clone()) {
                errln!("{name} stopped ({status}); its argv in nodes.json starts it again");
            }
        }
    }
    Ok(())
}

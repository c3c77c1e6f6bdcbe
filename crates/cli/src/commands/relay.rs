//! `tickproof relay`.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
use tickproof_exchange::check_address;
use tickproof_feed::wire::endpoint;
use tickproof_feed::{ArchiveFile, Credentials};
use tickproof_ops::{Endpoint, Registry};
use tickproof_relay::{Certificate, Config, Relay};
use tickproof_udp::Interface;
use tokio::signal::unix::{SignalKind, signal};

use crate::exit::bad_input;
use crate::listen::{self, bind};
use crate::signals;

/// Run a relay: follow a feed, and answer subscribers' queries with proofs
#[derive(clap::Args)]
pub struct Args {
    /// The feed's public file
    #[arg(long, value_name = "FILE")]
    feed: PathBuf,
    /// Where to keep history
    #[arg(long)]
    dir: PathBuf,
    /// Where subscribers and downstream relays connect. `[::]:7100` is every address of IPv4 and IPv6
    #[arg(long, value_name = "ADDR", value_parser = listen::parse)]
    pub listen: String,
    /// The relay's secret file from the operator. Without it the relay shares a small allowance with all strangers.
    /// With archive.toml it is the archive, which keeps all history
    #[arg(long, value_name = "FILE")]
    credentials: Option<PathBuf>,
    /// Take the feed only from these nodes [default: the feed file's upstreams]
    #[arg(long, value_name = "ADDR")]
    upstream: Vec<String>,
    /// Send live epochs to at most this many relays that have no credentials here [default: 10]
    #[arg(long, value_name = "N")]
    feed_slots: Option<usize>,
    /// The bytes a second that the line to other relays carries [default: presumed to be just enough for a burst]
    #[arg(long, value_name = "SIZE", value_parser = bytes)]
    feed_bytes: Option<u64>,
    /// Send them epochs from this UDP port, which they must be able to reach [default: any free one]
    #[arg(long, value_name = "PORT")]
    feed_port: Option<u16>,
    /// On a closed feed, append each holder's usage to this file [default: usage.jsonl in --dir]
    #[arg(long, value_name = "FILE")]
    usage: Option<PathBuf>,
    /// Serve /metrics, /healthz and /readyz here
    #[arg(long, value_name = "ADDR", value_parser = listen::parse)]
    metrics: Option<String>,
    /// Refuse subscribers past this many [default: as many as can be served on time]
    #[arg(long, value_name = "N")]
    max_subscribers: Option<usize>,
    /// Refuse a query that needs more bytes a second than this [default: 2MiB]
    #[arg(long, value_name = "SIZE", value_parser = bytes)]
    max_query_bytes: Option<u64>,
    /// Send subscribers at most this many bytes a second in all, such as 100MB
    #[arg(long, value_name = "SIZE", value_parser = bytes)]
    max_bytes: Option<u64>,
    /// Let the oldest history go early to keep it under this size, such as 20GiB
    #[arg(long, value_name = "SIZE", value_parser = bytes)]
    max_disk: Option<u64>,
    /// Keep this share of the connections that open files allow for subscribers whose relay has failed [default: 4]
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(..=50))]
    reserve: Option<u8>,
    /// How long to keep single trades [default: 75m]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    keep_trades: Option<Duration>,
    /// How long to keep the summaries that answer unfiltered aggregates [default: 28h]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    keep_summaries: Option<Duration>,
    /// Threads that send live updates [default: one a core, up to 4]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    threads: Option<u8>,
    /// Never send packets faster than this many a second; 0 sets no limit [default: 1000000]
    #[arg(long, value_name = "N")]
    pace: Option<u64>,
    /// Send every update by TCP, and leave the UDP port closed
    #[arg(long)]
    no_datagrams: bool,
    /// Send datagrams as raw frames on this interface, at half a socket's cost. They pass by the firewall
    #[arg(long, value_name = "IFACE")]
    raw: Option<String>,
    /// Admit joiners however late updates are. Only for measuring what a relay can hold
    #[arg(long, hide = true)]
    no_admission: bool,
    /// Also accept TLS, with this PEM certificate chain. A renewed one is taken up without a restart
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The certificate's PEM private key
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Refuse subscribers who do not use TLS
    #[arg(long, requires = "tls_cert")]
    tls_only: bool,
    /// How long SIGTERM waits for subscribers to move to other relays. Ctrl-C stops at once
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = humantime::parse_duration)]
    drain: Duration,
}

impl Args {
    /// The relay's settings.
    pub fn config(&self) -> Result<Config> {
        let mut config =
            Config::new(tickproof_client::load_feed(&self.feed).map_err(bad_input)?, self.dir.clone());
        self.upstream.iter().try_for_each(|address| check_address(endpoint(address))).map_err(bad_input)?;
        config.upstreams = self.upstream.clone();
        if let Some(path) = &self.credentials {
            self.take_credentials(path, &mut config).map_err(bad_input)?;
        }
        config.feed_limits.slots = self.feed_slots.unwrap_or(config.feed_limits.slots);
        config.feed_limits.bytes_per_s = self.feed_bytes;
        config.feed_port = self.feed_port.unwrap_or(0);
        config.keep_trades = self.keep_trades.unwrap_or(config.keep_trades);
        config.keep_summaries = self.keep_summaries.unwrap_or(config.keep_summaries);
        config.threads = self.threads.map_or(config.threads, usize::from);
        config.raw = self.raw.as_ref().map(|name| open_raw(name, config.threads)).transpose()?;
        config.datagrams = !self.no_datagrams;
        if let (Some(chain), Some(key)) = (&self.tls_cert, &self.tls_key) {
            config.certificate = Some(Certificate::load(chain, key).map_err(bad_input)?.into());
        }
        config.tls_only = self.tls_only;
        if let Some(path) = &self.usage {
            let opened = std::fs::File::options().append(true).create(true).open(path);
            opened.map_err(|error| bad_input(anyhow!("--usage {}: {error}", path.display())))?;
            config.usage = Some(path.clone());
        }
        let limits = &mut config.limits;
        limits.subscribers = self.max_subscribers.unwrap_or(limits.subscribers);
        limits.query_bytes_per_second = self.max_query_bytes.unwrap_or(limits.query_bytes_per_second);
        limits.reserve = self.reserve.map_or(limits.reserve, |percent| f64::from(percent) / 100.0);
        (limits.bytes_per_second, limits.disk_bytes) = (self.max_bytes, self.max_disk);
        let pace = self.pace.map(|pace| if pace == 0 { u64::MAX } else { pace });
        (limits.packets_per_second, limits.admission) =
            (pace.unwrap_or(limits.packets_per_second), !self.no_admission);
        config.check().map_err(bad_input)?;
        Ok(config)
    }

    fn take_credentials(&self, path: &Path, config: &mut Config) -> Result<()> {
        let Some(ArchiveFile { members, credentials }) = ArchiveFile::load(path, &config.feed.feed)? else {
            config.credentials = Some(Credentials::load(path, &config.feed.feed)?);
            return Ok(());
        };
        ensure!(
            self.keep_trades.or(self.keep_summaries).is_none(),
            "{} is the archive's, which keeps all history: leave out --keep-trades and --keep-summaries",
            path.display()
        );
        (config.credentials, config.archive_of) = (Some(credentials), Some(members));
        Ok(())
    }

    /// Serves the relay's metrics until a signal asks it to stop, and drains it if that was SIGTERM.
    /// SIGHUP has it read its certificate again.
    pub async fn supervise(&self, relay: &Relay) -> Result<()> {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let mut hangup = signal(SignalKind::hangup())?;
        let _endpoint = self.metrics.as_ref().map(|address| serve_metrics(address, relay)).transpose()?;
        loop {
            tokio::select! {
                _ = interrupt.recv() => return Ok(()),
                () = tokio::time::sleep(Duration::from_secs(1)) => {
                    relay.view().inspect(|view| crate::allocator::suit(view));
                }
                _ = hangup.recv() => relay.reload(),
                _ = terminate.recv() => break relay.drain(),
            }
        }
        tracing::info!(subscribers = relay.subscribers(), "draining");
        let empty = async {
            while relay.subscribers() > 0 {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::select! {
            () = signals::stop()? => {}
            _ = tokio::time::timeout(self.drain, empty) => {}
        }
        tracing::info!(subscribers = relay.subscribers(), "stopping");
        Ok(())
    }
}

fn open_raw(name: &str, threads: usize) -> Result<Arc<Interface>> {
    Interface::open(name, threads).map(Arc::new).map_err(|error| {
        let message = format!("cannot send raw frames on {name}: {error}");
        // An interface may yet appear and a queue come free, so only the rest is not worth a restart.
        match error.kind() {
            ErrorKind::PermissionDenied | ErrorKind::Unsupported => bad_input(message),
            _ => anyhow!(message),
        }
    })
}

/// Gives up the capability that `--raw` needs only at the start, for this thread and those that it starts.
fn drop_net_raw() -> Result<()> {
    let mut held = capabilities(None)?;
    for set in [&mut held.effective, &mut held.permitted, &mut held.inheritable] {
        set.remove(CapabilitySet::NET_RAW);
    }
    Ok(set_capabilities(None, held)?)
}

fn bytes(text: &str) -> Result<u64, &'static str> {
    let size = text.parse::<ByteSize>().ok().map(|size| size.0).filter(|bytes| *bytes > 0);
    size.ok_or("expected a size above zero, such as 500kB or 20GiB")
}

fn serve_metrics(address: &str, relay: &Relay) -> Result<Endpoint> {
    let mut registry = Registry::with_prefix("tickproof");
    relay.register(&mut registry);
    Endpoint::start(address, registry, relay.readiness())
        .with_context(|| format!("cannot serve metrics on {address}"))
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let config = args.config()?;
    drop_net_raw()?;
    let _logs = crate::logging::detach();
    let listener = bind(&args.listen)?;
    let relay = Relay::start(config, listener)?;
    tracing::info!(address = %relay.address(), "relay listening");
    args.supervise(&relay).await
}

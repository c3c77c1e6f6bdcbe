//! What delivery alone costs: a finished run's bare results, replayed through servers that prove nothing.
//!
//! Each relay is replaced by one server, with a process that publishes to it and plays its subscribers.

mod audience;
mod dialect;
mod floor;
mod script;

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::{env, fmt, fs, str::FromStr, thread};

use anyhow::{Result, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};

use crate::bench::local::Outcome;
use crate::bench::meter::{self, Metered, Role};
use crate::bench::report::{PeerReport, ratio, rounded};
use crate::bench::run::{Clock, MS, SECOND};
use crate::cluster::lifeline;
use crate::line::{self, Cores, Line};
use crate::swarm::{CERTIFICATE_FILE, KEY_FILE, issue_certificate};
use crate::threads::joined;
use audience::Heard;
use script::Script;

/// The time between new connections to one server, slow enough for its backlog.
const CONNECT_EVERY_NS: u64 = 200_000;
/// The same with a handshake of TLS, which one thread must keep up with.
const HANDSHAKE_EVERY_NS: u64 = 1_500_000;
/// Time for a server to start before the first connection, and to settle after the last.
const SETTLE_NS: u64 = 1500 * MS;

/// A server to compare with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Peer {
    /// A bare loop of TCP writes.
    Floor,
    /// A bare loop of datagrams, sent in batches.
    Datagrams,
    /// The same as raw frames, which needs a wire.
    Frames,
    /// Core NATS, without JetStream.
    Nats,
    /// Valkey's publish and subscribe, without persistence.
    Valkey,
    /// Core NATS, whose subscribers use WebSocket inside TLS.
    NatsWss,
    /// uWebSockets as Bun embeds it, by WebSocket inside TLS.
    Uws,
    /// The same, sending the JSON that a market-data vendor would in place of the bare results.
    UwsJson,
}

const NAMES: [(Peer, &str); 8] = [
    (Peer::Floor, "floor"),
    (Peer::Datagrams, "datagrams"),
    (Peer::Frames, "frames"),
    (Peer::Nats, "nats"),
    (Peer::Valkey, "valkey"),
    (Peer::NatsWss, "nats-wss"),
    (Peer::Uws, "uws"),
    (Peer::UwsJson, "uws-json"),
];

/// What one server's processes are to do.
#[derive(Serialize, Deserialize)]
struct Orders {
    peer: Peer,
    /// Where subscribers connect.
    address: SocketAddr,
    /// Where the publisher does, always by plain TCP.
    publisher: SocketAddr,
    /// If subscribers use WebSocket inside TLS, the certificate that they trust.
    certificate: Option<Vec<u8>>,
    script: Script,
    /// When the first subscriber connects.
    connect_ns: u64,
    /// When the script's time begins.
    start_ns: u64,
    threads: u64,
}

/// A child process that is killed when dropped.
struct Running(Child);

impl Peer {
    /// Fails, saying what to install, if its server is not on the `PATH`.
    pub fn check_installed(self) -> Result<()> {
        let Some(name) = self.server_name() else { return Ok(()) };
        let found =
            env::split_paths(&env::var_os("PATH").unwrap_or_default()).any(|dir| dir.join(name).is_file());
        ensure!(found, "--against {self} needs {name} on the PATH");
        Ok(())
    }

    /// Replays what `outcome`'s subscribers were sent. `program` is the `tickproof` binary.
    pub fn measure(
        self,
        program: &Path,
        scratch: &Path,
        outcome: &Outcome,
        threads: u64,
        line: Option<&Line>,
    ) -> Result<PeerReport> {
        ensure!(self != Self::Frames || line.and_then(Line::cores).is_some(), "raw frames need --wire");
        let dir = tempfile::tempdir_in(scratch)?;
        let (servers, subscribers) = (outcome.run.feed.relays.len() as u64, outcome.report.subscribers);
        let scripts: Vec<_> =
            (0..servers).map(|server| Script::new(outcome, server, servers, self == Self::UwsJson)).collect();
        let issued = self.uses_tls().then(|| issue_certificate(dir.path())).transpose()?;
        let connect_ns = Clock::start().now_ns() + SETTLE_NS;
        let start_ns = connect_ns + subscribers.div_ceil(servers) * self.connect_every_ns() + SETTLE_NS;
        let (mut running, cores) = (Vec::new(), line.and_then(Line::cores));
        let (host, launcher) =
            (line.map_or(Ipv4Addr::LOCALHOST, |_| line::SERVERS), cores.map(Cores::launcher));
        for (number, script) in scripts.into_iter().enumerate() {
            let (address, other) =
                (TcpListener::bind((host, 0))?.local_addr()?, TcpListener::bind((host, 0))?.local_addr()?);
            let orders = Orders {
                peer: self,
                address,
                publisher: if self.uses_tls() { other } else { address },
                certificate: issued.clone().map(|(certificate, _)| certificate),
                script,
                connect_ns,
                start_ns,
                threads: threads.div_ceil(servers),
            };
            let path = dir.path().join(format!("{number}.orders"));
            fs::write(&path, postcard::to_stdvec(&orders)?)?;
            let server =
                Running(own(launcher.as_deref().unwrap_or_default(), program, "peer", &path).spawn()?);
            let listeners = line::on_far_side(line, || Ok(own(&[], program, "listeners", &path).spawn()?))?;
            running.push((server, Running(listeners), path));
        }
        let duration = outcome.run.workload.duration;
        let metered = |(server, ..): &(Running, _, _)| Metered {
            role: Role::Relay,
            pid: server.0.id(),
            data_dir: None,
        };
        let span = start_ns..start_ns + duration.as_nanos() as u64;
        let (usages, busy) = thread::scope(|scope| {
            let busy = scope.spawn(|| cores.map(|cores| cores.measure(span.clone())).transpose());
            (meter::measure(span.clone(), || running.iter().map(metered).collect(), |_| {}), joined(busy))
        });
        let mut heard = Heard::default();
        for (_, Running(listeners), path) in &mut running {
            ensure!(lifeline::wait(listeners)?.success(), "the subscribers of {self} failed");
            heard += postcard::from_bytes(&fs::read(heard_path(path))?)?;
        }
        ensure!(heard.frames > 0 || heard.waits.count() == 0, "it delivered nothing");
        let seconds = duration.as_secs_f64();
        Ok(PeerReport {
            cpu_cores: rounded(
                busy?.unwrap_or(
                    usages.iter().map(|usage| usage.user_s + usage.kernel_s).sum::<f64>() / seconds,
                ),
            ),
            rss_mb: usages.iter().map(|usage| usage.peak_rss_mb).max().unwrap_or(0),
            wait_ms: heard.waits.quantiles(),
            results_per_second: (heard.frames as f64 / seconds) as u64,
            bytes_per_subscriber_second: ratio(heard.bytes as f64 / seconds, subscribers as f64),
        })
    }

    fn server_name(self) -> Option<&'static str> {
        match self {
            Self::Floor | Self::Datagrams | Self::Frames => None,
            Self::Nats | Self::NatsWss => Some("nats-server"),
            Self::Uws | Self::UwsJson => Some("bun"),
            Self::Valkey => Some("valkey-server"),
        }
    }

    fn uses_tls(self) -> bool {
        matches!(self, Self::NatsWss | Self::Uws | Self::UwsJson)
    }

    fn connect_every_ns(self) -> u64 {
        if self.uses_tls() { HANDSHAKE_EVERY_NS } else { CONNECT_EVERY_NS }
    }

    fn uses_datagrams(self) -> bool {
        matches!(self, Self::Datagrams | Self::Frames)
    }
}

/// The child's side of a peer: becomes its server.
pub fn serve(path: &Path) -> Result<()> {
    let orders: Orders = postcard::from_bytes(&fs::read(path)?)?;
    let (host, port, clients) = (orders.address.ip(), orders.address.port(), orders.script.seats.len() + 8);
    let (config, publisher) = (
        path.with_extension(if orders.peer.server_name() == Some("bun") { "ts" } else { "conf" }),
        orders.publisher,
    );
    let mut server = Command::new(orders.peer.server_name().unwrap_or_default());
    let settings = match orders.peer {
        Peer::Floor => return floor::serve_streams(&orders),
        Peer::Datagrams | Peer::Frames => return floor::serve_datagrams(&orders),
        Peer::Nats | Peer::NatsWss => {
            server.arg("-c").arg(&config);
            let tls = format!("cert_file: \"{CERTIFICATE_FILE}\", key_file: \"{KEY_FILE}\"");
            let websocket = orders
                .peer
                .uses_tls()
                .then(|| format!("websocket {{ listen: \"{host}:{port}\", tls {{ {tls} }} }}"));
            format!("listen: \"{publisher}\"\nmax_payload: 64MB\n{}\n", websocket.unwrap_or_default())
        }
        Peer::Valkey => {
            server.arg(&config);
            format!(
                "bind {host}\nprotected-mode no\nport {port}\nsave \"\"\nmaxclients {clients}\ntcp-backlog 4096\n"
            )
        }
        Peer::Uws | Peer::UwsJson => {
            server.arg(&config).args([host.to_string(), port.to_string(), publisher.port().to_string()]);
            server.args([CERTIFICATE_FILE, KEY_FILE]).env("DO_NOT_TRACK", "1");
            include_str!("uws.ts").into()
        }
    };
    fs::write(&config, settings)?;
    // Another program holds no lifeline.
    set_parent_process_death_signal(Some(Signal::KILL))?;
    server.current_dir(path.with_file_name("")).stdout(Stdio::null()).stderr(Stdio::null());
    Err(server.exec().into())
}

/// The child's side of any peer: its publisher and subscribers.
pub fn serve_listeners(orders: &Path) -> Result<()> {
    let heard = audience::play(&postcard::from_bytes(&fs::read(orders)?)?)?;
    Ok(fs::write(heard_path(orders), postcard::to_stdvec(&heard)?)?)
}

fn own(launcher: &[String], program: &Path, part: &str, orders: &Path) -> Command {
    let words: Vec<_> = launcher.iter().map(Path::new).chain([program]).collect();
    let mut command = Command::new(words[0]);
    lifeline::attach(command.args(&words[1..]).args(["bench", part]).arg(orders));
    command
}

fn heard_path(orders: &Path) -> PathBuf {
    orders.with_extension("heard")
}

impl Orders {
    fn time_ns(&self, tick: u32) -> u64 {
        self.start_ns + u64::from(tick) * self.script.epoch_ns
    }

    /// After this, what has not come counts as never coming.
    fn deadline_ns(&self) -> u64 {
        self.time_ns(self.script.ticks.len() as u32) + 5 * SECOND
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(NAMES.iter().find(|(peer, _)| peer == self).expect("each has a name").1)
    }
}

impl FromStr for Peer {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let peer = NAMES.iter().find(|(_, name)| *name == text).map(|(peer, _)| *peer);
        peer.ok_or_else(|| format!("the peers are {}", NAMES.map(|(_, name)| name).join(", ")))
    }
}

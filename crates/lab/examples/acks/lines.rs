//! Puts each node in a network namespace of its own, and carries all packets between them and the publishers.

use std::collections::BTreeMap;
use std::io::Read;
use std::net::Ipv4Addr;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tun_rs::DeviceBuilder;

/// How long a packet may wait for a narrow link before it is dropped.
const QUEUE: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub struct Distance {
    pub round_trip: Duration,
    /// The share that is lost each way.
    pub loss: f64,
    /// Whether publishers are that far too, and not beside every node.
    pub of_publishers: bool,
}

/// One host's link, which carries this many bytes a second each way.
struct Narrow {
    bytes_per_s: f64,
    free_at: [Instant; 2],
}

/// The hosts are the nodes, and then this process.
pub struct Lines {
    /// Each holds a node's namespace, and ends with its standard input.
    holders: Vec<Child>,
    /// By host.
    narrow: Arc<Mutex<BTreeMap<usize, Narrow>>>,
}

pub fn address(host: usize) -> Ipv4Addr {
    Ipv4Addr::new(10, 202, 0, host as u8 + 1)
}

impl Lines {
    /// This process must be in a namespace of its own. Every route has an MTU of 1,500 and uses CUBIC.
    pub fn open(nodes: usize, distance: Distance) -> Result<Self> {
        let (mut lines, mut devices) = (Self { holders: Vec::new(), narrow: Arc::default() }, Vec::new());
        for host in 0..=nodes {
            let name = format!("line{host}");
            devices.push(Arc::new(DeviceBuilder::new().name(&name).build_sync()?));
            let mut launcher = Vec::new();
            if host < nodes {
                let mut holder = Command::new("unshare");
                holder.args(["--net", "sh", "-c", "echo; exec cat"]);
                let mut holder = holder.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
                holder.stdout.as_mut().context("it is piped")?.read_exact(&mut [0])?;
                ip(&[], &format!("link set {name} netns {}", holder.id()))?;
                lines.holders.push(holder);
                launcher = lines.launcher(host);
            }
            ip(&launcher, "link set lo up")?;
            ip(&launcher, &format!("link set {name} up mtu 1500 txqueuelen 20000"))?;
            ip(&launcher, &format!("address add {}/32 dev {name}", address(host)))?;
            ip(&launcher, &format!("route add 10.202.0.0/24 dev {name} congctl cubic"))?;
        }
        for (from, device) in devices.iter().cloned().enumerate() {
            let line_to = |to: &Arc<tun_rs::SyncDevice>| {
                let ((line, packets), to) = (mpsc::channel::<(Instant, Vec<u8>)>(), to.clone());
                thread::spawn(move || {
                    for (at, packet) in packets {
                        thread::sleep(at.saturating_duration_since(Instant::now()));
                        to.send(&packet).ok();
                    }
                });
                line
            };
            let (onward, narrow): (Vec<_>, _) = (devices.iter().map(line_to).collect(), lines.narrow.clone());
            thread::spawn(move || {
                let mut packet = [0; 2048];
                while let Ok(length) = device.recv(&mut packet) {
                    let to = usize::from(packet[19]).wrapping_sub(1);
                    let Some(line) = onward.get(to).filter(|_| packet[0] >> 4 == 4) else { continue };
                    let Some(mut at) = leaves_at(&mut narrow.lock(), [from, to], length) else { continue };
                    let is_far = distance.of_publishers || from.max(to) < nodes;
                    at += if is_far { distance.round_trip / 2 } else { Duration::ZERO };
                    if !(is_far && rand::random_bool(distance.loss)) {
                        line.send((at, packet[..length].into())).ok();
                    }
                }
            });
        }
        Ok(lines)
    }

    /// The words that run a command on a node's host.
    pub fn launcher(&self, node: usize) -> Vec<String> {
        ["nsenter", "--net", "--target", &self.holders[node].id().to_string()].map(String::from).into()
    }

    pub fn narrow(&self, host: usize, bytes_per_s: f64) {
        self.narrow.lock().insert(host, Narrow { bytes_per_s, free_at: [Instant::now(); 2] });
    }
}

/// When a packet between these hosts has passed the narrow links at either end, unless a queue is full.
fn leaves_at(narrow: &mut BTreeMap<usize, Narrow>, ends: [usize; 2], bytes: usize) -> Option<Instant> {
    let now = Instant::now();
    ends.iter().enumerate().try_fold(now, |at, (way, host)| {
        let Some(link) = narrow.get_mut(host) else { return Some(at) };
        let free_at = &mut link.free_at[way];
        (*free_at <= now + QUEUE).then(|| {
            *free_at = now.max(*free_at) + Duration::from_secs_f64(bytes as f64 / link.bytes_per_s);
            at.max(*free_at)
        })
    })
}

fn ip(launcher: &[String], words: &str) -> Result<()> {
    let mut argv = launcher.iter().map(String::as_str).chain(["ip"]).chain(words.split(' '));
    let status = Command::new(argv.next().unwrap_or_default()).args(argv).status();
    ensure!(status.context("it needs iproute2 and util-linux")?.success(), "`ip {words}` failed");
    Ok(())
}

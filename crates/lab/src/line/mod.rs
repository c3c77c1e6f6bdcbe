//! A network between a benchmark's servers and its subscribers, on one machine.
//!
//! The benchmark and its servers move to a network namespace of their own, the *near* side, and subscribers live
//! in a second, the *far* side. A veth pair joins the two, or else a `carrier` that delays, loses and queues packets.
//! Both have an MTU of 1,500 and use CUBIC. Nothing outside the two namespaces changes.

mod carrier;
mod cores;
mod distance;
mod namespace;
mod shaper;

use std::net::Ipv4Addr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::{env, fs};

use anyhow::{Context, Result, ensure};

use self::carrier::Carrier;
use self::cores::Polling;
pub use self::cores::{Cores, can_poll};
pub use self::distance::Distance;
use self::namespace::Namespace;
pub use self::shaper::Conditions;

/// Where servers listen.
pub const SERVERS: Ipv4Addr = Ipv4Addr::new(10, 200, 0, 1);
/// The first of the subscribers' addresses.
pub const SUBSCRIBERS: Ipv4Addr = Ipv4Addr::new(10, 201, 0, 0);
/// The servers' interface.
pub const NEAR_DEVICE: &str = "near";

const FAR_DEVICE: &str = "far";
const GATEWAY: Ipv4Addr = Ipv4Addr::new(10, 200, 0, 2);
const NEAR_MAC: &str = "02:00:00:00:00:01";
const FAR_MAC: &str = "02:00:00:00:00:02";
/// As a small card has.
const QUEUES: &str = "numtxqueues 4 numrxqueues 4";
/// A frame for this address is sent as usual, and its receiver ignores it.
const NOBODY_S_MAC: &str = "02:00:00:00:00:ff";

/// Set in a process that [`isolate`] has started.
const ISOLATED: &str = "TICKPROOF_ISOLATED";

/// Some subscribers' addresses, by their places after [`SUBSCRIBERS`].
pub type Addresses = foldhash::HashSet<u32>;

/// What line to make.
#[derive(Clone, Debug)]
pub struct Design {
    /// With these a carrier joins the two sides, and otherwise a veth pair.
    pub conditions: Option<Conditions>,
    /// With these, each side's packets are received on that side's own cores.
    pub cores: Option<Cores>,
    /// Whether the servers' cores take the pair's packets by a timer, and not by an interrupt for each.
    pub coalesces: bool,
    /// The place of the subscribers' last address.
    pub last_address: u32,
}

/// The two sides. They last as long as this, or as any process on them.
pub struct Line {
    far: Namespace,
    carrier: Option<Arc<Carrier>>,
    cores: Option<Cores>,
}

/// Runs this command again in a new network namespace, unless it is in one by now. Call it before any thread starts.
pub fn isolate() -> Result<()> {
    if env::var_os(ISOLATED).is_some() {
        return Ok(());
    }
    let mut command = Command::new("unshare");
    command.args((!rustix::process::geteuid().is_root()).then_some("--map-root-user")).arg("--net");
    let error = command.arg(env::current_exe()?).args(env::args_os().skip(1)).env(ISOLATED, "1").exec();
    Err(error).context("cannot run unshare, which comes with util-linux")
}

/// Does `work` on a thread of the far side, if there is a line. The processes that it starts stay there.
pub fn on_far_side<T: Send>(line: Option<&Line>, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    match line {
        Some(line) => line.far.enter(work),
        None => work(),
    }
}

impl Line {
    /// Call [`isolate`] first. If there are cores, this thread and all that it starts keep off the servers'.
    pub fn open(Design { conditions, cores, coalesces, last_address }: Design) -> Result<Self> {
        ensure!(!coalesces || cores::can_poll(), "coalescing interrupts needs root and ethtool");
        let mut line = Self { far: Namespace::open()?, carrier: None, cores };
        let pid = line.far.pid();
        line.cores.iter().try_for_each(|cores| cores::keep_to(&cores.others))?;
        if let Some(conditions) = conditions {
            line.carrier = Some(Carrier::start(NEAR_DEVICE, FAR_DEVICE, conditions)?);
            for device in [FAR_DEVICE, &carrier::outlet(FAR_DEVICE)] {
                ip(&format!("link set {device} netns {pid}"))?;
            }
        } else {
            ip(&format!(
                "link add {NEAR_DEVICE} address {NEAR_MAC} {QUEUES} type veth \
                 peer name {FAR_DEVICE} address {FAR_MAC} {QUEUES} netns {pid}"
            ))?;
        }
        let is_carried = line.carrier.is_some();
        let outlet = |device: &str| if is_carried { carrier::outlet(device) } else { device.into() };
        let mut near = vec![format!("{GATEWAY} dev {} congctl cubic", outlet(NEAR_DEVICE))];
        let mut far = vec![format!("{SERVERS} dev {} congctl cubic", outlet(FAR_DEVICE))];
        for first in (0..=last_address).step_by(1 << 16) {
            let block = Ipv4Addr::from_bits(SUBSCRIBERS.to_bits() + first);
            near.push(format!("{block}/16 via {GATEWAY} congctl cubic"));
            far.push(format!("local {block}/16 dev lo"));
        }
        join(NEAR_DEVICE, &outlet(NEAR_DEVICE), SERVERS, &near)?;
        line.far.enter(|| join(FAR_DEVICE, &outlet(FAR_DEVICE), GATEWAY, &far))?;
        line.set_cut(false)?;
        if let Some(cores) = &line.cores {
            if coalesces {
                line.far.enter(|| cores::send_to_polled(FAR_DEVICE))?;
                cores::poll_on(NEAR_DEVICE, &cores.servers, Polling::COALESCED)?;
            } else {
                cores::receive_on(NEAR_DEVICE, &cores.servers)?;
            }
            // A carrier's own threads do the far side's receiving.
            if !is_carried && cores::can_poll() {
                cores::send_to_polled(NEAR_DEVICE)?;
                line.far.enter(|| cores::poll_on(FAR_DEVICE, &cores.others, Polling::STEADY))?;
            } else if !is_carried {
                line.far.enter(|| cores::receive_on(FAR_DEVICE, &cores.others))?;
            }
        }
        Ok(line)
    }

    /// The cores of each side, if they have their own.
    pub fn cores(&self) -> Option<&Cores> {
        self.cores.as_ref()
    }

    /// If servers have cores of their own, leaves these processes and the kernel's work for them only `kept` of
    /// `parts` equal parts of those.
    pub fn leave_cores(&self, pids: impl Iterator<Item = u32>, kept: usize, parts: usize) -> Result<()> {
        let Some(Cores { servers, .. }) = &self.cores else { return Ok(()) };
        let left = &servers[..(servers.len() * kept / parts).max(1)];
        pids.into_iter().try_for_each(|pid| cores::move_process(pid, left))?;
        cores::receive_on(NEAR_DEVICE, left)
    }

    /// Starts or ends a time in which every packet is lost, with no error for its sender.
    pub fn set_cut(&self, cut: bool) -> Result<()> {
        if let Some(carrier) = &self.carrier {
            carrier.shaper.set_cut(cut);
            return Ok(());
        }
        let point = |address: Ipv4Addr, mac: &str, device: &str| {
            let mac = if cut { NOBODY_S_MAC } else { mac };
            ip(&format!("neighbour replace {address} lladdr {mac} dev {device} nud permanent"))
        };
        point(GATEWAY, FAR_MAC, NEAR_DEVICE)?;
        self.far.enter(|| point(SERVERS, NEAR_MAC, FAR_DEVICE))
    }

    /// From now on these addresses are cut off in the same way, in place of those given before.
    pub fn set_cut_share(&self, addresses: Addresses) -> Result<()> {
        if let Some(carrier) = &self.carrier {
            carrier.shaper.set_cut_share(addresses);
            return Ok(());
        }
        // Both rules are on the far side, where they cost the servers nothing and raw frames pass them too.
        let element = |place: u32| {
            format!(
                "add element netdev line cut {{ {} }}\n",
                Ipv4Addr::from_bits(SUBSCRIBERS.to_bits() + place)
            )
        };
        let rules = format!(
            "add table netdev line
             delete table netdev line
             table netdev line {{
                 set cut {{ type ipv4_addr; }}
                 chain down {{ type filter hook ingress device {FAR_DEVICE} priority 0; ip daddr @cut drop; }}
                 chain up {{ type filter hook egress device {FAR_DEVICE} priority 0; ip saddr @cut ether daddr set {NOBODY_S_MAC}; }}
             }}\n"
        );
        let script = tempfile::NamedTempFile::new()?;
        fs::write(&script, rules + &String::from_iter(addresses.into_iter().map(element)))?;
        self.far
            .enter(|| run(Command::new("nft").arg("--file").arg(script.path())))
            .context("cutting off a share of the subscribers on a wire needs nftables")
    }

    /// Limits what reaches subscribers to this many megabits a second, or with `None` to what it was at first.
    /// A `share` of them gets a limit of its own, which is known by its number.
    pub fn narrow(&self, share: Option<(usize, Addresses)>, mbit: Option<f64>) -> Result<()> {
        self.carrier.as_ref().context("only a carried line has a rate")?.shaper.narrow(share, mbit);
        Ok(())
    }

    /// The longest that the line itself has held a packet up, beyond its conditions, since the last call.
    pub fn take_lag_ms(&self) -> u64 {
        self.carrier.as_ref().map_or(0, |carrier| carrier.take_lag_ms())
    }

    /// The folder with the kernel's counters for the far side.
    pub fn far_counters(&self) -> PathBuf {
        format!("/proc/{}/net", self.far.pid()).into()
    }
}

/// Sets up this side, which receives at `device` and sends by `outlet`.
fn join(device: &str, outlet: &str, own: Ipv4Addr, routes: &[String]) -> Result<()> {
    ip("link set lo up")?;
    ip(&format!("link set {device} up"))?;
    ip(&format!("link set {outlet} up mtu 1500 txqueuelen 20000"))?;
    ip(&format!("address add {own}/24 dev {outlet} noprefixroute"))?;
    // A carrier's packets come by another device than the one that their answers take.
    for name in ["all", device].into_iter().filter(|_| device != outlet) {
        fs::write(format!("/proc/sys/net/ipv4/conf/{name}/rp_filter"), "0")?;
    }
    routes.iter().try_for_each(|route| ip(&format!("route add {route}")))
}

fn ip(words: &str) -> Result<()> {
    run(Command::new("ip").args(words.split(' '))).context("a line needs iproute2")
}

pub(crate) fn run(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}

//! A network between a benchmark's servers and its subscribers, on one machine.
//!
//! The benchmark and its servers move to a network namespace of their own, the *near* side, and subscribers live
//! in a second, the *far* side. A veth pair joins the two, or else a `carrier` that delays, loses and queues packets.
//! Both have an MTU of 1,500 and use CUBIC. Nothing outside the two namespaces changes.

mod carrier;
mod cores;

use std::fs::File;
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use self::carrier::Carrier;
pub use self::carrier::Conditions;
pub use self::cores::Cores;
use crate::threads::joined;

/// Where servers listen.
pub const SERVERS: Ipv4Addr = Ipv4Addr::new(10, 200, 0, 1);
/// The first of the subscribers' 65,536 addresses.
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

/// What joins the two sides.
#[derive(Clone, Debug)]
pub enum Kind {
    /// A veth pair. With cores, each side's packets are received on that side's own.
    Wire(Option<Cores>),
    /// A carrier.
    Carried(Conditions),
}

/// The two sides. They last as long as this, or as any process on them.
pub struct Line {
    /// Holds the far side, and ends with its standard input.
    holder: Child,
    carrier: Option<Carrier>,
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
        Some(line) => line.on_far_side(work),
        None => work(),
    }
}

impl Line {
    /// Call [`isolate`] first. If there are cores, this thread and all that it starts keep off the servers'.
    pub fn open(kind: Kind) -> Result<Self> {
        ensure!(env::var_os(ISOLATED).is_some(), "a line needs a network namespace of its own");
        let mut holder = Command::new("unshare");
        holder.args(["--net", "sh", "-c", "echo; exec cat"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut line =
            Self { holder: holder.spawn().context("cannot run unshare")?, carrier: None, cores: None };
        let ready = std::io::Read::read_exact(line.holder.stdout.as_mut().expect("it is piped"), &mut [0]);
        ready.context("cannot make a network namespace")?;
        let pid = line.holder.id();
        match kind {
            Kind::Wire(cores) => {
                line.cores = cores;
                ip(&format!(
                    "link add {NEAR_DEVICE} address {NEAR_MAC} {QUEUES} type veth \
                     peer name {FAR_DEVICE} address {FAR_MAC} {QUEUES} netns {pid}"
                ))?;
            }
            Kind::Carried(conditions) => {
                line.carrier = Some(Carrier::start(NEAR_DEVICE, FAR_DEVICE, conditions)?);
                ip(&format!("link set {FAR_DEVICE} netns {pid}"))?;
            }
        }
        let join = |device: &str, own: Ipv4Addr, routes: &[String]| {
            ip("link set lo up")?;
            ip(&format!("link set {device} up mtu 1500 txqueuelen 20000"))?;
            ip(&format!("address add {own}/24 dev {device} noprefixroute"))?;
            routes.iter().try_for_each(|route| ip(&format!("route add {route}")))
        };
        let near = [
            format!("{GATEWAY} dev {NEAR_DEVICE} congctl cubic"),
            format!("{SUBSCRIBERS}/16 via {GATEWAY} congctl cubic"),
        ];
        let far =
            [format!("{SERVERS} dev {FAR_DEVICE} congctl cubic"), format!("local {SUBSCRIBERS}/16 dev lo")];
        join(NEAR_DEVICE, SERVERS, &near)?;
        line.on_far_side(|| join(FAR_DEVICE, GATEWAY, &far))?;
        line.set_cut(false)?;
        if let Some(cores) = &line.cores {
            cores::receive_on(NEAR_DEVICE, &cores.servers)?;
            if cores::can_poll() {
                cores::send_to_polled(NEAR_DEVICE)?;
                line.on_far_side(|| cores::poll_on(FAR_DEVICE, &cores.others))?;
            } else {
                line.on_far_side(|| cores::receive_on(FAR_DEVICE, &cores.others))?;
            }
            cores::keep_to(&cores.others)?;
        }
        Ok(line)
    }

    /// The cores of each side, if they have their own.
    pub fn cores(&self) -> Option<&Cores> {
        self.cores.as_ref()
    }

    fn on_far_side<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        let namespace = File::open(format!("/proc/{}/ns/net", self.holder.id()))?;
        thread::scope(|scope| {
            joined(scope.spawn(|| {
                move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
                work()
            }))
        })
    }

    /// Starts or ends a time in which every packet is lost, with no error for its sender.
    pub fn set_cut(&self, cut: bool) -> Result<()> {
        if let Some(carrier) = &self.carrier {
            carrier.set_cut(cut);
            return Ok(());
        }
        let point = |address: Ipv4Addr, mac: &str, device: &str| {
            let mac = if cut { NOBODY_S_MAC } else { mac };
            ip(&format!("neighbour replace {address} lladdr {mac} dev {device} nud permanent"))
        };
        point(GATEWAY, FAR_MAC, NEAR_DEVICE)?;
        self.on_far_side(|| point(SERVERS, NEAR_MAC, FAR_DEVICE))
    }

    /// Limits what reaches subscribers to this many megabits a second, or with `None` to what it was at first.
    pub fn narrow(&self, mbit: Option<f64>) -> Result<()> {
        self.carrier.as_ref().context("only a carried line has a rate").map(|carrier| carrier.narrow(mbit))
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        let _ = self.holder.wait();
    }
}

fn ip(words: &str) -> Result<()> {
    run(Command::new("ip").args(words.split(' '))).context("a line needs iproute2")
}

fn run(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}

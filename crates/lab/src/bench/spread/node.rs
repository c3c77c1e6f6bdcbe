//! Runs one relay or exchange node through a run, measures it, and strikes it with the faults that hit it.

use std::fs;
use std::path::Path;
use std::thread;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::process::Signal;
use tickproof_exchange::Operator;
use tickproof_feed::Credentials;

use super::silence::{ALL_PORTS, Silencer, port_of};
use super::strikes::{self, AFTERWARDS_NS, Due};
use super::{Part, watch_machine};
use crate::bench::meter::{self, Metered};
use crate::bench::run::{Clock, Run};
use crate::cluster::process::Process;
use crate::cluster::{NodeInfo, Role, orders_path, write_orders};
use crate::liar::Mode;
use crate::threads::joined;
use crate::workload::{Action, Fault, Target};

/// A node, by its place from 0 in one of the topology's lists.
#[derive(Clone, Copy, Debug)]
pub enum Post {
    /// An exchange node.
    Member(usize),
    /// One of the operator's own relays.
    Upstream(usize),
    /// A witness other than the archive.
    Witness(usize),
    /// The archive.
    Archive,
    /// A relay that serves subscribers.
    Relay(usize),
}

/// Runs `program`, which may begin with a launcher, as that node, with `more_args`, until shortly after the run. Its files, data and log are in
/// `network`, which is a copy of the folder that `init` wrote.
pub fn node(
    run: &Run,
    post: Post,
    program: &[String],
    network: &Path,
    more_args: &[String],
    out: &Path,
) -> Result<()> {
    let (clock, operator) = (Clock::start(), Operator::load(network.join("operator.toml"))?);
    let mut info = describe(run, post, network, &operator)?;
    info.argv = [program, &info.argv[..], more_args].concat();
    let witnesses = Vec::from_iter((0..).map_while(|number| witness_address(run, network, number)));
    let members = operator.members().values().flat_map(|member| [&member.address, &member.feed]);
    let own = run.feed.upstreams.iter().chain(&run.feed.archive).chain(&witnesses);
    let silencer = Silencer::new(members.chain(own).chain(&run.feed.relays))?;
    let (name, data_dir) = (info.name.clone(), info.data_dir.clone());
    let order =
        |mode| if let Post::Relay(relay) = post { write_orders(network, relay, mode) } else { Ok(()) };
    fs::create_dir_all(&data_dir)?;
    order(None)?;
    let process = Mutex::new(Process::new(info, network.join(&name).join("log")));
    Part::new(run).save(out)?;
    process.lock().start()?;

    // A machine that is silent already cannot ask, and does not lead.
    let needs_leader = |fault: &Fault| {
        !silencer.is_silent() && (matches!(post, Post::Member(_)) || fault.target == Target::Region)
    };
    let strike = |due: &Due| {
        if !is_hit(run, post, operator.members().len(), due) {
            return Ok(false);
        }
        if matches!(due.fault.action, Action::Kill | Action::Wipe | Action::Pause) {
            silencer.silence(ALL_PORTS, clock.until(due.until_ns))?;
        }
        match due.fault.action {
            Action::Kill | Action::Wipe => process.lock().kill()?,
            Action::Stop => process.lock().stop()?,
            Action::Pause => process.lock().signal(Signal::STOP)?,
            Action::Lie => order(due.fault.mode.or(Some(Mode::Any)))?,
            Action::Cut | Action::Narrow => unreachable!("these hit only subscribers"),
        }
        Ok(true)
    };
    let undo = |fault: &Fault| match fault.action {
        Action::Lie => order(None),
        Action::Pause => process.lock().signal(Signal::CONT),
        action => {
            process.lock().kill()?;
            if action == Action::Wipe {
                fs::remove_dir_all(&data_dir).and_then(|()| fs::create_dir(&data_dir))?;
            }
            process.lock().start()
        }
    };
    let (strikes, machine, usages) = thread::scope(|scope| {
        let strikes = scope.spawn(|| strikes::follow(run, network, needs_leader, strike, undo));
        let machine = scope.spawn(|| watch_machine(run, name.clone()));
        let usages = meter::measure(run.span(), || vec![Metered::from(process.lock().info.clone())], |_| {});
        (joined(strikes), joined(machine), usages)
    });
    let mut process = process.into_inner();
    let died =
        process.exit_status().map(|status| format!("{name} died ({status}); {}", process.last_words()));
    let mut part = Part { usages, machine: Some(machine?), failures: Vec::from_iter(died), ..Part::new(run) };
    part.note(strikes);
    part.save(out)?;
    clock.sleep_until(run.span().end + AFTERWARDS_NS);
    process.kill()
}

/// Its `argv` lacks the program.
fn describe(run: &Run, post: Post, network: &Path, operator: &Operator) -> Result<NodeInfo> {
    let (name, role, address) = match post {
        Post::Member(number) => {
            let member = operator.members().get(&(number as u64));
            (format!("exchange-{number}"), Role::Exchange, member.map(|member| member.address.clone()))
        }
        Post::Upstream(number) => {
            (format!("upstream-{number}"), Role::Exchange, run.feed.upstreams.get(number).cloned())
        }
        Post::Witness(number) => {
            (format!("witness-{number}"), Role::Witness, witness_address(run, network, number))
        }
        Post::Archive => ("archive".into(), Role::Witness, run.feed.archive.clone()),
        Post::Relay(number) => (format!("relay-{number}"), Role::Relay, run.feed.relays.get(number).cloned()),
    };
    let address = address.with_context(|| format!("the network has no {name}"))?;
    let flag = |flag: &str, file: &str| format!("--{flag}={}", network.join(file).display());
    let mut lies = run.workload.fault.iter().filter(|fault| fault.action == Action::Lie);
    let mut argv = match post {
        Post::Member(_) => vec!["exchange".into(), flag("config", &format!("{name}/node.toml"))],
        Post::Relay(number) if lies.any(|fault| fault.relays.contains(&number)) => {
            vec!["liar".into(), format!("--orders={}", orders_path(network, number).display())]
        }
        _ => vec!["relay".into()],
    };
    if !matches!(post, Post::Member(_)) {
        argv.extend([
            flag("feed", "feed.toml"),
            flag("credentials", &format!("{name}.toml")),
            flag("dir", &format!("{name}/data")),
            format!("--listen=0.0.0.0:{}", port_of(&address)?),
        ]);
    }
    if matches!(post, Post::Upstream(_) | Post::Witness(_)) {
        argv.extend(operator.members().values().map(|member| format!("--upstream={}", member.feed)));
    }
    Ok(NodeInfo { data_dir: network.join(&name).join("data"), name, role, pid: 0, address, argv })
}

fn witness_address(run: &Run, network: &Path, number: usize) -> Option<String> {
    let credentials = Credentials::load(&network.join(format!("witness-{number}.toml")), &run.feed.feed);
    Some(credentials.ok()?.address().into())
}

fn is_hit(run: &Run, post: Post, members: usize, Due { place, fault, leader, .. }: &Due) -> bool {
    let is_in_region = |number, count| fault.region == Some(run.workload.region_of(number, count));
    match post {
        _ if fault.depends_on_leader() && leader.is_none() => false,
        Post::Upstream(_) | Post::Witness(_) | Post::Archive => false,
        Post::Relay(number) => fault.relays.contains(&number) || is_in_region(number, run.feed.relays.len()),
        Post::Member(number) if fault.target == Target::Region => is_in_region(number, members),
        Post::Member(number) => {
            let in_turn = crate::bench::faults::members_in_turn(&run.workload, *place, members, *leader);
            in_turn.iter().take(fault.count as usize).any(|member| *member == number)
        }
    }
}

//! Splits a crowd over as many processes as the limit on open files needs.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use super::deal::deal;
use super::{Crowd, Visit, play, resolve, signatures};
use crate::bench::meter::{Metered, Role};
use crate::bench::run::Run;
use crate::cluster::lifeline;
use crate::workload::Transport;

/// The connections that a subscriber with datagrams may hold at once, on average.
const FILES_PER_SEAT: u64 = 2;
/// The connections that one without datagrams holds while it searches.
const FILES_PER_SEARCH: u64 = 9;

/// Running swarm processes, which end with this process.
pub struct Swarm {
    children: Vec<(Child, PathBuf)>,
    _dir: TempDir,
    _signatures: File,
}

/// What one process is to do.
#[derive(Serialize, Deserialize)]
struct Orders {
    run: Run,
    operator_file: Option<PathBuf>,
    /// With this process's share of the threads.
    crowd: Crowd,
    seats: Vec<u64>,
    signatures: PathBuf,
}

impl Swarm {
    /// Starts `program bench seats ORDERS` for each share of the crowd. Their files go in `scratch`.
    pub fn start(program: &Path, scratch: &Path, run: &Run, crowd: &Crowd) -> Result<Self> {
        let is_browser = |seat| crowd.transport_of(&run.workload, seat) == Transport::Browser;
        ensure!(
            crowd.certificate.is_some() || !crowd.seats().any(is_browser),
            "browsers need the relays' certificate, which only a run on one machine has; use --no-datagrams"
        );
        let dir = tempfile::tempdir_in(scratch)?;
        let relays = resolve(run)?;
        let files = |seat| match crowd.transport_of(&run.workload, seat) {
            Transport::Datagram => {
                FILES_PER_SEAT + u64::from(crowd.shared_address(&run.workload, &relays, seat).is_none())
            }
            Transport::Stream | Transport::Browser => FILES_PER_SEARCH,
        };
        let processes = crowd.seats().map(files).sum::<u64>().div_ceil(files_per_process()).max(1);
        let (memory, signatures) = signatures::create()?;
        let start = |(number, seats)| {
            let orders = dir.path().join(format!("{number}.json"));
            let crowd =
                Crowd { threads: ((crowd.threads + processes / 2) / processes).max(1), ..crowd.clone() };
            let content = Orders {
                run: run.clone(),
                operator_file: run.operator_file.clone(),
                crowd,
                seats,
                signatures: signatures.clone(),
            };
            fs::write(&orders, serde_json::to_vec(&content)?)?;
            let child = lifeline::attach(Command::new(program).args(["bench", "seats"]).arg(&orders)).spawn();
            Ok((child.with_context(|| format!("cannot run {}", program.display()))?, visits_path(&orders)))
        };
        let hands = deal(run, crowd, processes as usize)?;
        let children = hands.into_iter().enumerate().map(start).collect::<Result<_>>()?;
        Ok(Self { children, _dir: dir, _signatures: memory })
    }

    /// Its processes, for the meter.
    pub fn metered(&self) -> Vec<Metered> {
        self.children
            .iter()
            .map(|(child, _)| Metered { role: Role::Swarm, pid: child.id(), data_dir: None })
            .collect()
    }

    /// Waits for the last subscriber to leave, and returns what all saw.
    pub fn finish(mut self) -> Result<Vec<Visit>> {
        let mut visits = Vec::new();
        for (child, path) in &mut self.children {
            let status = lifeline::wait(child)?;
            ensure!(status.success(), "a swarm process failed: {status}");
            visits.extend(postcard::from_bytes::<Vec<Visit>>(&fs::read(path)?)?);
        }
        Ok(visits)
    }
}

/// The child's side: plays the crowd that the file `orders` names, and writes what it saw beside it.
pub fn serve_orders(orders: &Path) -> Result<()> {
    let Orders { run, operator_file, crowd, seats, signatures } = serde_json::from_slice(&fs::read(orders)?)?;
    let visits = play(Run { operator_file, ..run }, crowd, &seats, signatures::open(&signatures)?)?;
    Ok(postcard::to_io(&visits, BufWriter::new(File::create(visits_path(orders))?))?.flush()?)
}

fn visits_path(orders: &Path) -> PathBuf {
    orders.with_extension("visits")
}

/// The limit on open files is taken as it is.
fn files_per_process() -> u64 {
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(1 << 20);
    files.saturating_sub(100).max(FILES_PER_SEARCH)
}

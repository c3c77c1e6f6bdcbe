//! The flags that put a network between a benchmark's relays and its subscribers.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use humantime::parse_duration;
use tickproof_lab::line::{Conditions, Cores, Design, NEAR_DEVICE};
use tickproof_lab::workload::{Action, NetworkPath, Workload};

use crate::exit::{BadInput, bad_input};

/// What `--far` means.
const FAR_ROUND_TRIP: Duration = Duration::from_millis(40);
const FAR_LOSS_PERCENT: f64 = 0.5;
/// The private addresses from the first subscriber's on.
const MAX_ADDRESSES: u32 = 55 << 16;

#[derive(clap::Args)]
#[command(next_help_heading = "Between relays and subscribers [default: the workload's paths, or loopback]")]
pub struct LineArgs {
    /// A veth pair at MTU 1,500. Servers get cores of their own, and are charged all their busy time
    #[arg(long, conflicts_with_all = ["far", "round_trip", "loss", "link"])]
    wire: bool,
    /// How many cores servers get to themselves, on any line [default with --wire: a quarter, up to 4]
    #[arg(long, value_name = "N")]
    server_cores: Option<usize>,
    /// Relays send their datagrams as raw frames
    #[arg(long, requires = "wire")]
    raw: bool,
    /// Servers take received packets every 500 µs, as from a card that coalesces interrupts
    // It saves browsers' relays about a fifth, and is off so that figures compare with earlier ones. Turn it on to
    // size a relay whose card is set up so. See `journal/browser-cost.md`.
    #[arg(long, requires = "wire")]
    coalesce: bool,
    /// Round trips of 40 ms, and 0.5% loss each way
    #[arg(long)]
    far: bool,
    /// Round trips of this length
    #[arg(long, value_name = "T", value_parser = parse_duration)]
    round_trip: Option<Duration>,
    /// This loss each way
    #[arg(long, value_name = "PERCENT")]
    loss: Option<f64>,
    /// At most this many megabits a second reach the subscribers
    #[arg(long, value_name = "MBIT")]
    link: Option<f64>,
    /// How long packets may queue for --link, or in a `narrow` fault
    #[arg(long, value_name = "T", default_value = "100ms", value_parser = parse_duration)]
    queue: Duration,
}

impl LineArgs {
    /// The line that the flags or the workload need, if loopback will not do. A flag's path replaces the workload's.
    pub fn design(&self, workload: &mut Workload, subscribers: u64) -> Result<Option<Design>> {
        let is_far = self.far || self.round_trip.is_some() || self.loss.is_some();
        if is_far || self.wire {
            workload.clear_paths();
        }
        let has = |action| workload.fault.iter().any(|fault| fault.action == action);
        let round_trip = self.round_trip.or(self.far.then_some(FAR_ROUND_TRIP));
        let percent = self.loss.or(self.far.then_some(FAR_LOSS_PERCENT));
        let loss = percent.unwrap_or(0.0) / 100.0;
        if !(0.0..=1.0).contains(&loss) || !self.link.is_none_or(|mbit| mbit >= 0.01) {
            bail!(BadInput("--loss must be from 0 to 100, and --link at least 0.01".into()));
        }
        let is_carried = is_far || workload.has_paths() || self.link.is_some() || has(Action::Narrow);
        ensure!(!(self.wire && is_carried), BadInput("--wire cannot be narrowed".into()));
        let last_address = (0..subscribers).map(|seat| workload.address_of(seat)).max().unwrap_or(0);
        ensure!(
            last_address < MAX_ADDRESSES,
            BadInput(format!("a line has paths for at most {MAX_ADDRESSES} subscribers"))
        );
        let paths = if workload.has_paths() {
            (0..=last_address).map(|seat| workload.path_of(seat.into(), subscribers)).collect()
        } else {
            vec![NetworkPath { round_trip: round_trip.unwrap_or_default(), loss }]
        };
        let conditions = is_carried.then_some(Conditions { paths, mbit: self.link, queue: self.queue });
        let regions = workload.loses_a_region().then_some(workload.regions);
        ensure!(
            self.server_cores.zip(regions).is_none_or(|(cores, regions)| cores.is_multiple_of(regions)),
            BadInput(
                "a lost region takes its cores with it, so --server-cores must be a multiple of regions"
                    .into()
            )
        );
        ensure!(!(self.coalesce && regions.is_some()), BadInput("--coalesce cannot lose a region".into()));
        let cores =
            (self.wire || self.server_cores.is_some()).then(|| Cores::split(self.server_cores.or(regions)));
        let cores = cores.transpose().map_err(bad_input)?;
        Ok((is_carried || cores.is_some() || has(Action::Cut)).then_some(Design {
            conditions,
            coalesces: self.coalesce,
            cores,
            last_address,
        }))
    }

    pub fn relay_args(&self) -> Vec<String> {
        self.raw.then(|| format!("--raw={NEAR_DEVICE}")).into_iter().collect()
    }
}

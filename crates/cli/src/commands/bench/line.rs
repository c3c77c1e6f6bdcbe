//! The flags that put a network between a benchmark's relays and its subscribers.

use std::time::Duration;

use anyhow::{Result, bail};
use humantime::parse_duration;
use tickproof_lab::line::{Conditions, Cores, Kind, NEAR_DEVICE};
use tickproof_lab::workload::{Action, Workload};

use crate::exit::{BadInput, bad_input};

/// What `--far` means.
const FAR_ROUND_TRIP: Duration = Duration::from_millis(40);
const FAR_LOSS_PERCENT: f64 = 0.5;

#[derive(clap::Args)]
#[command(next_help_heading = "Between relays and subscribers [default: loopback]")]
pub struct LineArgs {
    /// A veth pair at MTU 1,500. Servers get cores of their own, and are charged all their busy time
    #[arg(long, conflicts_with_all = ["far", "round_trip", "loss", "link"])]
    wire: bool,
    /// How many cores servers get [default: a quarter, up to 4]
    #[arg(long, value_name = "N", requires = "wire")]
    server_cores: Option<usize>,
    /// Relays send their datagrams as raw frames
    #[arg(long, requires = "wire")]
    raw: bool,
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
    /// The line that the flags or the workload's faults need, if loopback will not do.
    pub fn kind(&self, workload: &Workload) -> Result<Option<Kind>> {
        let has = |action| workload.fault.iter().any(|fault| fault.action == action);
        let round_trip = self.round_trip.or(self.far.then_some(FAR_ROUND_TRIP));
        let percent = self.loss.or(self.far.then_some(FAR_LOSS_PERCENT));
        let loss = percent.unwrap_or(0.0) / 100.0;
        if !(0.0..=1.0).contains(&loss) || !self.link.is_none_or(|mbit| mbit >= 0.01) {
            bail!(BadInput("--loss must be from 0 to 100, and --link at least 0.01".into()));
        }
        let carried = round_trip.is_some() || percent.is_some() || self.link.is_some() || has(Action::Narrow);
        Ok(match (self.wire, carried) {
            (true, true) => bail!(BadInput("--wire cannot be narrowed".into())),
            (true, false) => Some(Kind::Wire(Some(Cores::split(self.server_cores).map_err(bad_input)?))),
            (false, true) => {
                let round_trip = round_trip.unwrap_or_default();
                Some(Kind::Carried(Conditions { round_trip, loss, mbit: self.link, queue: self.queue }))
            }
            (false, false) => has(Action::Cut).then_some(Kind::Wire(None)),
        })
    }

    pub fn relay_args(&self) -> Vec<String> {
        self.raw.then(|| format!("--raw={NEAR_DEVICE}")).into_iter().collect()
    }
}

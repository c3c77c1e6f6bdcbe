//! The flags for a benchmark's witnesses.

use std::time::Duration;

use anyhow::Result;
use humantime::parse_duration;
use tickproof_lab::cluster::{Spec, slow_disk};
use tickproof_lab::line::Distance;

#[derive(clap::Args)]
#[command(next_help_heading = "Witnesses")]
pub struct WitnessArgs {
    /// How many. Of three or more, the first is the archive. Only a build before 0.5.0 needs none, with --nodes
    #[arg(long, value_name = "N", default_value_t = 1)]
    witnesses: usize,
    /// Put them this far from the exchange nodes [default: on loopback]
    #[arg(long, value_name = "T", value_parser = parse_duration)]
    pub witness_round_trip: Option<Duration>,
    /// Make each sync of the last one take this much longer. It needs strace
    #[arg(long, value_name = "T", value_parser = parse_duration)]
    slow_witness: Option<Duration>,
}

impl WitnessArgs {
    /// Gives `spec` these witnesses. Keep the result while they run.
    pub fn arrange(&self, spec: &mut Spec) -> Result<Option<Distance>> {
        (spec.witnesses, spec.has_archive) = (self.witnesses, self.witnesses >= 3);
        spec.witness_launchers = vec![Vec::new(); self.witnesses.saturating_sub(1)];
        spec.witness_launchers.extend(self.slow_witness.map(slow_disk));
        self.witness_round_trip.map(|round_trip| Distance::open(round_trip, spec)).transpose()
    }
}

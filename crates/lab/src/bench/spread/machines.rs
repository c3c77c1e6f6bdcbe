//! What each machine of a run had, and what it used.

use serde::{Deserialize, Serialize};

use crate::bench::limits::{FULL, HOLD_UP_MS};
use crate::bench::recovery::Punctuality;
use crate::bench::report::{Measured, rounded};
use crate::bench::surroundings::Second;
use crate::bench::tally::RelayTally;
use crate::bench::waits::Quantiles;

/// A machine as one part saw it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watched {
    pub host: String,
    /// Such as `relay-3`.
    pub part: String,
    pub seconds: Vec<Second>,
}

/// All the parts that ran on one machine.
#[derive(Default)]
pub struct Machine {
    pub parts: Vec<String>,
    pub measured: Measured,
    /// Its own subscribers' results in each second, if it had any.
    pub results: Vec<Punctuality>,
    pub subscribers: u64,
    /// The same results over all relays.
    pub served: RelayTally,
}

/// One machine of a spread run.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "as for the report")]
pub struct MachineReport {
    pub host: String,
    pub parts: Vec<String>,
    pub cores: f64,
    pub busy_cores: f64,
    pub peak_busy_cores: f64,
    pub other_cores: f64,
    pub peak_other_cores: f64,
    pub stolen_cores: f64,
    pub full_seconds: Vec<usize>,
    pub stalled_seconds: Vec<usize>,
    pub packets: f64,
    pub peak_packets: f64,
    pub dropped_packets: u64,
    pub subscribers: u64,
    pub on_time: Option<f64>,
    pub undisturbed_on_time: Option<f64>,
    pub judged_wait_ms: Quantiles,
}

impl Machine {
    pub fn report(&self, host: &str) -> MachineReport {
        let Measured { surroundings: seconds, usages, .. } = &self.measured;
        let mean_and_peak = |amount: &dyn Fn((usize, &Second)) -> f64| {
            let amounts = || seconds.iter().enumerate().map(amount);
            [amounts().sum::<f64>() / seconds.len().max(1) as f64, amounts().fold(0.0, f64::max)].map(rounded)
        };
        let those = |is: fn(&Second) -> bool| (0..seconds.len()).filter(|at| is(&seconds[*at])).collect();
        let own = |at| usages.iter().filter_map(|usage| usage.cpu_s.get::<usize>(at)).flatten().sum::<f64>();
        let traffic = |second: &Second| second.traffic.unwrap_or_default();
        let [busy_cores, peak_busy_cores] = mean_and_peak(&|(_, second)| second.busy * second.cores);
        let [other_cores, peak_other_cores] = mean_and_peak(&|(at, second)| {
            f64::max((second.busy - second.stolen) * second.cores - own(at), 0.0)
        });
        let [stolen_cores, _] = mean_and_peak(&|(_, second)| second.stolen * second.cores);
        let [packets, peak_packets] =
            mean_and_peak(&|(_, second)| (traffic(second).packets_down + traffic(second).packets_up) as f64);
        MachineReport {
            host: host.into(),
            parts: self.parts.clone(),
            cores: seconds.first().map_or(0.0, |second| second.cores),
            busy_cores,
            peak_busy_cores,
            other_cores,
            peak_other_cores,
            stolen_cores,
            full_seconds: those(|second| second.busy > FULL),
            stalled_seconds: those(|second| second.stall_ms >= HOLD_UP_MS),
            packets,
            peak_packets,
            dropped_packets: seconds
                .iter()
                .map(traffic)
                .map(|it| it.device_drops + it.socket_drops + it.unsent)
                .sum(),
            subscribers: self.subscribers,
            on_time: Punctuality::sum(&self.results).share(),
            undisturbed_on_time: self.served.undisturbed.share(),
            judged_wait_ms: self.served.judged_waits.quantiles(),
        }
    }
}

impl MachineReport {
    /// Its first part's name without the number.
    pub fn role(&self) -> &str {
        self.parts.first().and_then(|part| part.split('-').next()).unwrap_or_default()
    }
}

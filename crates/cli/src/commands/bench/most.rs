//! `tickproof bench most`.

use std::env;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tickproof_lab::cluster::lifeline;

/// The search ends once the smallest audience that failed is at most this much larger than the largest that passed.
const PRECISION: f64 = 1.1;

#[derive(clap::Args)]
pub struct Args {
    /// The workload file
    workload: PathBuf,
    /// How many cores the relay gets to itself in each search
    #[arg(long, value_name = "N", value_delimiter = ',', default_value = "1,2,4")]
    cores: Vec<NonZeroU64>,
    /// Subscribers for each core in the first run
    #[arg(long, value_name = "N", default_value = "8000")]
    from: NonZeroU64,
    /// The percentage of its subscribers that a run must hold to pass
    #[arg(long, value_name = "PERCENT", default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..=100))]
    held: u64,
    /// More arguments for each run, such as --browsers
    #[arg(last = true)]
    args: Vec<String>,
}

/// What is read of one run's report.
#[derive(Deserialize, Serialize)]
struct Trial {
    subscribers: u64,
    held: u64,
    relay_cpu_cores: f64,
    limited_by: Vec<String>,
    failures: Vec<String>,
}

pub fn run(args: Args) -> Result<()> {
    let mut each = args.from.get();
    for cores in args.cores.iter().map(|cores| cores.get()) {
        let mut runs = Vec::new();
        let most = search(each.saturating_mul(cores), |subscribers| {
            let trial = runs.push_mut(args.trial(cores, subscribers)?);
            errln!("on {cores} cores: {}", serde_json::to_string(trial)?);
            let broken = trial.failures.iter().find(|failure| failure.starts_with("a promise is broken"));
            broken.map_or(Ok(()), |failure| Err(anyhow::anyhow!("the run failed: {failure}")))?;
            Ok(trial.failures.is_empty() && trial.held * 100 >= subscribers * args.held)
        })?;
        let next = runs.iter().filter(|run| run.subscribers > most).min_by_key(|run| run.subscribers);
        let limited_by = next.map(|run| &run.limited_by);
        outln!(
            "{}",
            serde_json::json!({"cores": cores, "most": most, "limited_by": limited_by, "runs": runs})
        )?;
        each = NonZeroU64::new(most / cores).map_or(each, NonZeroU64::get);
    }
    Ok(())
}

impl Args {
    fn trial(&self, cores: u64, subscribers: u64) -> Result<Trial> {
        let mut command = Command::new(env::current_exe()?);
        command.arg("bench").arg(&self.workload).args(["--relays=1", "--json"]).args(&self.args);
        command.args([format!("--server-cores={cores}"), format!("--subscribers={subscribers}")]);
        let mut child =
            lifeline::attach(&mut command).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let _lifeline = child.stdin.take();
        let output = child.wait_with_output()?;
        ensure!(
            !output.stdout.is_empty(),
            "a run gave no report: {}",
            String::from_utf8_lossy(&output.stderr).trim()
        );
        serde_json::from_slice(&output.stdout).context("cannot read a run's report")
    }
}

/// The largest audience that `passes`, or 0. It goes up or down from the `first` by half, and then bisects.
fn search(first: u64, mut passes: impl FnMut(u64) -> Result<bool>) -> Result<u64> {
    let (mut passed, mut failed, mut next) = (0, None, first);
    loop {
        if passes(next)? {
            passed = next;
        } else {
            failed = Some(next);
        }
        next = match failed {
            None => passed + passed.div_ceil(2),
            // What fails an audience this small is not its size.
            Some(failed) if failed <= first / 8 => return Ok(passed),
            Some(failed) if failed <= (passed + 1).max((passed as f64 * PRECISION) as u64) => {
                return Ok(passed);
            }
            Some(failed) => passed.midpoint(failed),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_ends_within_a_tenth_below_the_limit_or_gives_up() {
        for limit in (0..100_000).step_by(97) {
            let mut runs = 0;
            let passes = |subscribers| {
                runs += 1;
                Ok(subscribers <= limit)
            };
            let most = search(8000, passes).unwrap();
            let expected = if limit < 1000 { 0..=0 } else { limit * 10 / 11..=limit };
            assert!(expected.contains(&most) && runs <= 12, "{most} of {limit} in {runs} runs");
        }
    }
}

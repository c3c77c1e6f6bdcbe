//! Finds the addresses that take most of a relay's bytes, by sampling, so that a send costs one subtraction.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

/// The bytes that a sample stands for. An address that takes a megabyte a second is then known to about a tenth.
const SAMPLE_BYTES: i64 = 64 << 10;
/// How long samples are gathered.
const PERIOD: Duration = Duration::from_secs(5);
/// How many addresses are named.
const NAMED: usize = 10;

/// Picks one worker's samples.
#[derive(Default)]
pub(crate) struct Sampler {
    bytes_to_next: i64,
    pub samples: Vec<IpAddr>,
}

impl Sampler {
    #[inline]
    pub fn count(&mut self, address: IpAddr, bytes: usize) {
        self.bytes_to_next -= bytes as i64;
        while self.bytes_to_next < 0 {
            // At random, since subscribers are served in much the same order in each epoch.
            self.bytes_to_next += rand::random_range(1..2 * SAMPLE_BYTES);
            self.samples.push(address.to_canonical());
        }
    }
}

pub(crate) struct Heaviest {
    samples: HashMap<IpAddr, u32>,
    since: Instant,
    /// Bytes a second in the last whole period, the most first.
    pub named: Vec<(IpAddr, f64)>,
}

impl Default for Heaviest {
    fn default() -> Self {
        Self { samples: HashMap::new(), since: Instant::now(), named: Vec::new() }
    }
}

impl Heaviest {
    pub fn add(&mut self, sampler: &mut Sampler) {
        sampler.samples.drain(..).for_each(|address| *self.samples.entry(address).or_default() += 1);
    }

    /// Names the heaviest anew, if a period has passed.
    pub fn review(&mut self, now: Instant) {
        let passed = now - self.since;
        if passed >= PERIOD {
            let rate =
                |samples: u32| (f64::from(samples) * SAMPLE_BYTES as f64 / passed.as_secs_f64()).round();
            self.named = self.samples.drain().map(|(address, samples)| (address, rate(samples))).collect();
            self.named.sort_unstable_by(|one, other| other.1.total_cmp(&one.1));
            self.named.truncate(NAMED);
            self.since = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heavy_address_stands_out_from_a_crowd_that_takes_more_in_all() {
        let (mut sampler, mut heaviest) = (Sampler::default(), Heaviest::default());
        let heavy = IpAddr::from([192, 0, 2, 1]);
        for _ in 0..5000 {
            sampler.count(heavy, 50_000);
            (0..=255).for_each(|last| sampler.count([198, 51, 100, last].into(), 400));
        }
        heaviest.add(&mut sampler);
        heaviest.review(heaviest.since + PERIOD);
        let [(first, rate), (_, next), ..] = heaviest.named[..] else { panic!("too few are named") };
        assert_eq!((first, heaviest.named.len()), (heavy, NAMED));
        assert!((40e6..60e6).contains(&rate) && next < rate / 20.0, "{rate} and {next}");
    }
}

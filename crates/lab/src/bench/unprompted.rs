//! The packets that subscribers send when nothing has come that asks for one.

use std::ops::{AddAssign, Range};

use serde::{Deserialize, Serialize};

use super::run::SECOND;

/// The rate that the manual allows a subscriber, in packets a second.
const RATE: f64 = 4.0;

/// Datagrams, writes, and openings and closings of connections. What a kernel sends again is left out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unprompted {
    /// The least burst that lets every subscriber's packets pass at 4 a second.
    pub burst: f64,
    /// How many were sent in each second of the run.
    pub by_second: Vec<u64>,
}

impl Unprompted {
    /// Of one subscriber, which sent them at these times, in a run over `span`.
    pub fn of(times_ns: &[u64], span: Range<u64>) -> Self {
        let mut by_second = vec![0; (span.end - span.start).div_ceil(SECOND) as usize];
        let (mut burst, mut level, mut last_ns) = (0.0, 0.0, 0);
        for &time_ns in times_ns {
            level = f64::max(level - RATE * (time_ns - last_ns) as f64 / SECOND as f64, 0.0) + 1.0;
            (burst, last_ns) = (level.max(burst), time_ns);
            if span.contains(&time_ns) {
                by_second[((time_ns - span.start) / SECOND) as usize] += 1;
            }
        }
        Self { burst, by_second }
    }
}

impl AddAssign for Unprompted {
    fn add_assign(&mut self, other: Self) {
        self.burst = self.burst.max(other.burst);
        self.by_second.resize(self.by_second.len().max(other.by_second.len()), 0);
        self.by_second.iter_mut().zip(other.by_second).for_each(|(sum, count)| *sum += count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_packets_beyond_the_rate_need_a_burst() {
        let every = |gap_ns: u64| {
            Unprompted::of(&Vec::from_iter((0..9).map(|count| count * gap_ns)), SECOND..3 * SECOND)
        };
        let mut all = every(SECOND / 4);
        assert_eq!((all.burst, &all.by_second[..]), (1.0, &[4, 1][..]));
        all += every(SECOND / 8);
        assert_eq!((all.burst, &all.by_second[..]), (5.0, &[5, 1][..]));
    }
}

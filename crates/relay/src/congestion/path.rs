//! Fewer packets for one connection whose own path is full, as when many subscribers share a link.

use std::time::Duration;

/// Updates that clear a path of one loss.
const SOUND_RUN: u8 = 10;
/// The rest between updates in milliseconds, for each count of losses that are not cleared. Updates merge
/// meanwhile. A path that loses one packet in a hundred hardly ever rests.
const RESTS_MS: [u64; 8] = [0, 0, 0, 100, 200, 200, 400, 400];
/// What a subscriber is told to allow while its path rests, or after it has asked for an update that was not lost.
pub(crate) const LATENESS: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Path {
    /// A place in [`RESTS_MS`].
    strikes: u8,
    /// Updates since the strikes last changed.
    run: u8,
    asked_needlessly: bool,
}

impl Path {
    /// Counts an update, and returns how late the subscriber should expect the next ones.
    #[inline]
    pub fn send(&mut self) -> Duration {
        if self.strikes > 0 {
            self.run += 1;
            if self.run == SOUND_RUN {
                (self.strikes, self.run) = (self.strikes - 1, 0);
            }
        }
        match std::mem::take(&mut self.asked_needlessly) || self.is_resting() {
            true => self.rest().max(LATENESS),
            false => Duration::ZERO,
        }
    }

    /// Counts lost packets. Says whether they tell of the relay's link, which those of a resting path do not.
    pub fn lose(&mut self, packets: u32) -> bool {
        let was_resting = self.is_resting();
        let strikes = packets.saturating_add(self.strikes.into()).min(RESTS_MS.len() as u32 - 1);
        (self.strikes, self.run) = (strikes as u8, 0);
        !was_resting
    }

    pub fn asked_needlessly(&mut self) {
        self.asked_needlessly = true;
    }

    /// How long an update waits for others to merge with.
    #[inline]
    pub fn rest(&self) -> Duration {
        Duration::from_millis(RESTS_MS[usize::from(self.strikes)])
    }

    #[inline]
    pub fn is_resting(&self) -> bool {
        !self.rest().is_zero()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 1,000 updates leave while the path rests, if one in `every` is lost.
    fn rested(path: &mut Path, every: usize) -> usize {
        let mut send = |update| {
            if update % every == 0 {
                path.lose(1);
            }
            !path.send().is_zero()
        };
        (1..=1000).filter(|update| send(*update)).count()
    }

    #[test]
    fn only_a_path_that_keeps_losing_rests_and_only_until_it_stops() {
        let mut path = Path::default();
        assert_eq!(rested(&mut path, 20), 0);
        assert!(rested(&mut path, 5) > 980 && !path.lose(1));
        assert_eq!(rested(&mut path, usize::MAX), 49);
    }
}

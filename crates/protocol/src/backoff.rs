//! Pauses that double.

use tickproof_core::Nanos;

/// A pause that doubles with each try.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backoff {
    /// The pause after the first try.
    pub first: Nanos,
    /// Where the doubling stops.
    pub longest: Nanos,
}

impl Backoff {
    /// A pause that does not grow.
    pub const fn steady(pause: Nanos) -> Self {
        Self { first: pause, longest: pause }
    }

    /// The pause after a try that followed `earlier` others. It varies by a quarter either way with `random`,
    /// any evenly drawn number, so that a crowd does not stay in step.
    pub fn pause(self, earlier: u32, random: u32) -> Nanos {
        let pause = self.first.saturating_mul(1 << earlier.min(32)).min(self.longest);
        pause - pause / 4 + ((i128::from(pause / 2) * i128::from(random)) >> u32::BITS) as Nanos
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_double_up_to_the_longest_and_vary_by_a_quarter() {
        let backoff = Backoff { first: 1000, longest: 8000 };
        assert_eq!(
            [0, 1, 3, 4, u32::MAX].map(|tries| backoff.pause(tries, 1 << 31)),
            [1000, 2000, 8000, 8000, 8000]
        );
        assert_eq!([0, u32::MAX].map(|random| backoff.pause(0, random)), [750, 1249]);
    }
}

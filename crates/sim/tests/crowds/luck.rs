//! Tells a change from the luck of the seeds.

/// A difference is real if luck would bring it about less often than this. About 160 figures are near enough to a bound
/// to be unlucky, and 19 sweeps in 20 must have none that is.
const REAL: f64 = 0.0002;
/// A difference that is rarer than this is worth more seeds. A single miss in six of an unlisted figure is.
const DOUBTFUL: f64 = 0.15;

/// On how many seeds something happened.
#[derive(Clone, Copy)]
pub struct Tally {
    pub hits: usize,
    pub seeds: usize,
}

/// Whether something has become more common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rise {
    No,
    Perhaps,
    Yes,
}

impl Tally {
    /// The seeds on which it did not happen.
    pub fn others(self) -> Self {
        Self { hits: self.seeds - self.hits, ..self }
    }

    pub fn rise_since(self, before: Self) -> Rise {
        match self.luck(before) {
            ..REAL => Rise::Yes,
            ..DOUBTFUL => Rise::Perhaps,
            _ => Rise::No,
        }
    }

    /// Fisher's exact test: the chance of at least so many hits here, if the hits of both were dealt out at random.
    fn luck(self, before: Self) -> f64 {
        let (hits, seeds) = (self.hits + before.hits, self.seeds + before.seeds);
        let ways = |here| choose(self.seeds, here) * choose(before.seeds, hits - here);
        (self.hits..=hits.min(self.seeds)).map(ways).sum::<f64>() / choose(seeds, hits)
    }
}

fn choose(all: usize, some: usize) -> f64 {
    (0..some).map(|taken| (all - taken) as f64 / (taken + 1) as f64).product()
}

#[test]
fn the_luck_is_that_of_fishers_lady_tasting_tea() {
    for (hits, ways) in [(4, 1.0), (3, 17.0), (2, 53.0), (1, 69.0), (0, 70.0)] {
        let tally = Tally { hits, seeds: 4 };
        assert!((tally.luck(tally.others()) * 70.0 - ways).abs() < 1e-9);
    }
}

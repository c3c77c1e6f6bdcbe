//! A run's figures, each beside its limit.

use std::fmt;
use std::time::Duration;

use super::Waits;

/// One measurement. A higher value is worse, and infinity stands for never.
#[derive(Clone, Copy, Debug)]
pub struct Figure {
    /// What was measured, with its unit.
    pub name: &'static str,
    /// The outcome.
    pub value: f64,
    /// The most that it should be, or infinity if it is only reported.
    pub limit: f64,
}

/// The figures of one run, or the worst of several runs. Missing a limit does not end a run, so all of them are taken.
#[derive(Clone, Debug, Default)]
pub struct Score {
    figures: Vec<Figure>,
}

impl Figure {
    /// Whether it is above its limit.
    pub fn is_miss(&self) -> bool {
        self.value > self.limit
    }
}

impl Score {
    /// The worst value of each figure.
    pub fn worst<'a>(scores: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut worst = Self::default();
        for figure in scores.into_iter().flat_map(Self::figures) {
            worst.at_most(figure.name, figure.value, figure.limit);
        }
        worst
    }

    /// In the order in which they were taken.
    pub fn figures(&self) -> &[Figure] {
        &self.figures
    }

    /// The figure with this name.
    pub fn get(&self, name: &str) -> Option<&Figure> {
        self.figures.iter().find(|figure| figure.name == name)
    }

    /// Takes a figure. Of two with one name, the worse is kept, with its own limit.
    pub fn at_most(&mut self, name: &'static str, value: f64, limit: f64) {
        assert!(!value.is_nan(), "{name} was not measured");
        match self.figures.iter_mut().find(|figure| figure.name == name) {
            Some(kept) if (value > limit, value) > (kept.is_miss(), kept.value) => {
                *kept = Figure { name, value, limit }
            }
            Some(_) => {}
            None => self.figures.push(Figure { name, value, limit }),
        }
    }

    /// Takes a figure that has no limit.
    pub fn report(&mut self, name: &'static str, value: f64) {
        self.at_most(name, value, f64::INFINITY);
    }

    /// Takes a time, in seconds.
    pub fn within(&mut self, name: &'static str, span: Duration, most_ms: u64) {
        self.at_most(name, seconds(span), seconds(crate::ms(most_ms)));
    }

    /// Takes a count that should be zero.
    pub fn none(&mut self, name: &'static str, count: usize) {
        self.at_most(name, count as f64, 0.0);
    }

    /// Takes the share of results that were late, which should be normal.
    pub fn few_late(&mut self, name: &'static str, waits: &Waits) {
        self.at_most(name, waits.late(), waits.normal());
    }
}

/// A time as a figure's value. [`Duration::MAX`] stands for never.
pub fn seconds(span: Duration) -> f64 {
    if span == Duration::MAX { f64::INFINITY } else { span.as_nanos() as f64 / 1e9 }
}

/// A value as people read it: to three significant digits, or whole.
pub fn rounded(value: f64) -> String {
    if value.is_infinite() {
        return "never".into();
    }
    let decimals = [100.0, 10.0, 1.0, 0.1].iter().filter(|bound| value.abs() < **bound).count();
    let scale = 10f64.powi(decimals as i32);
    ((value * scale).round() / scale).to_string()
}

impl fmt::Display for Figure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.name, rounded(self.value))?;
        if self.is_miss() { write!(f, " (**over {}**)", rounded(self.limit)) } else { Ok(()) }
    }
}

impl fmt::Display for Score {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.figures.iter().map(Figure::to_string)).join("; "))
    }
}

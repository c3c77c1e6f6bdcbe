//! Metrics that are read when scraped, so that the measured code keeps only its own state.

use std::fmt;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder};
use prometheus_client::metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge};
use prometheus_client::registry::Registry;

use crate::LabelText;

/// Registers a value that goes up and down.
pub fn gauge(
    registry: &mut Registry,
    name: &str,
    help: &str,
    read: impl Fn() -> f64 + Send + Sync + 'static,
) {
    registry.register(name, help, Reading::Gauge(Box::new(read)));
}

/// Registers values that go up and down, each under its own value of one `label`.
pub fn gauges(
    registry: &mut Registry,
    name: &str,
    help: &str,
    label: &'static str,
    read: impl Fn() -> Vec<(String, f64)> + Send + Sync + 'static,
) {
    registry.register(name, help, Reading::Gauges(label, Box::new(read)));
}

/// Registers a value that only rises. Its name gains the suffix `_total`.
pub fn counter(
    registry: &mut Registry,
    name: &str,
    help: &str,
    read: impl Fn() -> u64 + Send + Sync + 'static,
) {
    registry.register(name, help, Reading::Counter(Box::new(read)));
}

enum Reading {
    Gauge(Box<dyn Fn() -> f64 + Send + Sync>),
    Gauges(&'static str, Box<dyn Fn() -> Vec<(String, f64)> + Send + Sync>),
    Counter(Box<dyn Fn() -> u64 + Send + Sync>),
}

impl EncodeMetric for Reading {
    fn encode(&self, mut encoder: MetricEncoder<'_>) -> fmt::Result {
        match self {
            Self::Gauge(read) => ConstGauge::new(read()).encode(encoder),
            Self::Gauges(label, read) => read().into_iter().try_for_each(|(name, value)| {
                ConstGauge::new(value).encode(encoder.encode_family(&[(*label, LabelText(&name))])?)
            }),
            Self::Counter(read) => ConstCounter::new(read()).encode(encoder),
        }
    }

    fn metric_type(&self) -> MetricType {
        match self {
            Self::Gauge(_) | Self::Gauges(..) => MetricType::Gauge,
            Self::Counter(_) => MetricType::Counter,
        }
    }
}

impl fmt::Debug for Reading {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.metric_type().fmt(f)
    }
}

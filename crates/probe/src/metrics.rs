//! What `/metrics` shows.

use std::fmt;
use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::{TypedMetric, counter::ConstCounter, gauge::ConstGauge};
use tickproof_ops::{LabelText, Registry, counter};

use crate::scores::{Flaw, Outcome, Score, Scores};
use crate::target::Labels;

/// The label that tells one target's series of a metric apart, if it has several.
type Kind = Option<(&'static str, &'static str)>;

pub(crate) fn registry(scores: Arc<Mutex<Scores>>) -> Registry {
    let mut registry = Registry::with_prefix("tickproof");
    let own = registry.sub_registry_with_prefix("probe");
    own.register_collector(Box::new(PerTarget(scores.clone())));
    let help = "Times that new epochs came again after no relay had delivered any for a second";
    counter(own, "interruptions", help, move || scores.lock().interruptions);
    registry
}

#[derive(Debug)]
struct PerTarget(Arc<Mutex<Scores>>);

impl Collector for PerTarget {
    fn encode(&self, encoder: DescriptorEncoder<'_>) -> fmt::Result {
        // A copy, so that a scrape delays no result.
        let mut page = Page { encoder, scores: self.0.lock().all() };
        let count = |label, name, count: u64| (Some((label, name)), ConstCounter::new(count));
        page.add("epochs", "Epochs that were judged, by what the relay did about each.", |score| {
            Outcome::ALL.map(|it| count("outcome", it.name(), score.epochs[it as usize]))
        })?;
        page.add("delay_seconds", "How long after the fastest relay it delivered an epoch.", |score| {
            [(None, score.delays.clone())]
        })?;
        page.add("refusals", "Requests that it refused, by the reason that it gave.", |score| {
            Vec::from_iter(score.refusals.iter().map(|(name, refusals)| count("reason", name, *refusals)))
        })?;
        page.add("rejections", "Its messages that failed verification.", |score| {
            Flaw::ALL.map(|it| count("reason", it.name(), score.rejections[it as usize]))
        })?;
        page.add("false_proof_age_seconds", "The time since its last false proof, if it sent any.", |score| {
            score.false_proof_at.map(|at| (None, ConstGauge::new(at.elapsed().as_secs_f64())))
        })
    }
}

struct Page<'a> {
    encoder: DescriptorEncoder<'a>,
    scores: Vec<(Arc<Labels>, Score)>,
}

impl Page<'_> {
    fn add<Metric: EncodeMetric + TypedMetric, Series: IntoIterator<Item = (Kind, Metric)>>(
        &mut self,
        name: &str,
        help: &str,
        read: impl Fn(&Score) -> Series,
    ) -> fmt::Result {
        let mut encoder = self.encoder.encode_descriptor(name, help, None, Metric::TYPE)?;
        for (labels, score) in &self.scores {
            let Labels { relay, company, region, transport } = &**labels;
            let shared: [(_, &str); _] =
                [("relay", relay), ("company", company), ("region", region), ("transport", transport)];
            for (kind, metric) in read(score) {
                let labels = shared.into_iter().chain(kind).map(|(name, text)| (name, LabelText(text)));
                metric.encode(encoder.encode_family(&Vec::from_iter(labels))?)?;
            }
        }
        Ok(())
    }
}

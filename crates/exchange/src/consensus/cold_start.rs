//! Gathers the evidence for a start [from cold](crate::register::cold), and ends the terms that a silent member may lead in.
//!
//! Only the member with the longest log can compare it with the marks, and has the newest key. So the starting member asks that one.

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use tickproof_feed::register::{Shown, SignedOffer};
use tickproof_feed::wire::endpoint;

use super::generation::{FALSE_TERM, is_reachable};
use super::local::Consensus;
use super::trail::OwnLog;
use super::types::LogId;
use crate::register::cold::{Obstacle, highest_term};
use crate::register::{failures, survey};

/// A silent member may have been elected with a vote that the starting one has forgotten. So the new term is further above the
/// known ones than elections go between two calls to the witnesses. It stays in its [generation](super::generation), since every
/// snapshot holds only what was marked, and so a member that returns can keep its own.
const LEAP: u64 = 1024;

/// What a starting member asks of the one with the longest log.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Fence {
    /// The highest term among the members that have answered.
    pub(super) above: u64,
    /// The endpoints that the operator has given up.
    pub(super) without: BTreeSet<String>,
}

/// No term below this one can set a mark any more, and a log that ends here contains all that are set.
#[derive(Serialize, Deserialize)]
pub(super) struct Fenced {
    pub(super) term: u64,
    pub(super) last: Option<LogId>,
}

impl Consensus {
    /// Raises the witnesses' term, unless this node's log lacks a mark.
    pub(super) async fn fence(&self, Fence { above, without }: Fence) -> Result<Fenced> {
        let OwnLog { trail, seats, witnesses, key } = self.own_log().await?;
        ensure!(!witnesses.present.is_empty(), "the first start after an upgrade needs every member");
        // Until the registers are seated, any witness may hold the only mark.
        let is_spared = |address: &String| !seats.0.is_empty() && without.contains(endpoint(address));
        let all = BTreeSet::from_iter(witnesses.all().into_iter().chain(seats.addresses().cloned()));
        let awaited = Vec::from_iter(all.into_iter().filter(|it| !is_spared(it)));
        let judge = async |offer: Option<&SignedOffer>| {
            let answers = survey(&self.feed, awaited.clone(), offer).await;
            let shown = answers.iter().filter_map(|(at, it)| Some((at.clone(), *it.as_ref().ok()?)));
            let is_fenced = |shown: &(_, Shown)| shown.1.term >= offer.map(|it| it.as_ref().term);
            let shown = Vec::from_iter(shown.filter(is_fenced));
            let highest = highest_term(&trail, &seats, &awaited, &shown).map_err(|obstacle| match obstacle {
                Obstacle::Silent(silent) => anyhow!(
                    "that needs all of them, and so waits for {}{}. If a witness is gone for good, pass only its address to \
                     `tickproof recover --without`",
                    silent.join(", "),
                    failures(&answers)
                ),
                Obstacle::TooFew => anyhow!("too few witnesses have kept their registers to tell"),
                Obstacle::Closed => anyhow!("a recovery has ended this log's timeline"),
                Obstacle::Lacks => anyhow!("the witnesses have recorded entries that no member which answers has"),
            })?;
            ensure!(is_reachable(highest, self.dialer.host.wall_ns()), FALSE_TERM);
            Ok(highest)
        };
        // Reading first spares a working leader that this node cannot hear, since that has set later marks.
        let term = judge(None).await?.max(above) + LEAP;
        let signer = key.signer(&self.vault).context("this member cannot call the witnesses")?;
        let raised = judge(Some(&SignedOffer::new(&self.feed, &signer, (term, self.id), None))).await?;
        Ok(Fenced { term: raised.max(term), last: trail.last })
    }
}

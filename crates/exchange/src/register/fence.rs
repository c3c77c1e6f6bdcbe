//! The operator's side: a recovery ends the old timeline at the witnesses before it last reads them. Members that still run with
//! that timeline can then sign and acknowledge nothing that the recovery would miss.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use tickproof_core::{Feed, RootKey, Timeline};
use tickproof_feed::register::SignedOffer;
use tickproof_feed::wire::endpoint;

use super::{failures, survey};
use crate::ledger::Witnesses;
use crate::operator::Operator;

/// The order that ends every timeline so far, not yet given.
pub(crate) struct Fence {
    feed: Feed,
    order: SignedOffer,
    witnesses: BTreeSet<String>,
    /// Those of them that are neither replaced nor given up.
    needed: BTreeSet<String>,
}

impl Operator {
    /// For the `logged` witnesses and those that the folder knows of. The log's key has this `serial`.
    pub(crate) async fn fence(
        &self,
        logged: &Witnesses,
        given_up: &BTreeSet<String>,
        serial: u32,
    ) -> Result<Fence> {
        let (feed, recorded) = (*self.feed(), self.recorded_witnesses()?);
        let witnesses = &logged.all() | &recorded.all();
        let mut needed = BTreeSet::from_iter(logged.beside(&recorded).iter().flat_map(Witnesses::all));
        needed.retain(|address| !given_up.contains(endpoint(address)));
        let shown = survey(&feed, witnesses.clone(), None).await.into_values().filter_map(|it| it.ok()?.term);
        let timeline = shown.map(|term| term.timeline).fold(Timeline::of(serial), Timeline::max);
        let order = SignedOffer::closing(&feed, &RootKey::new(&self.file.root_key.0), timeline);
        Ok(Fence { feed, order, witnesses, needed })
    }
}

impl Fence {
    /// Fails unless every witness that is needed has synced the order. Gives a serial of the last timeline that it ends.
    pub(crate) async fn close(self) -> Result<u32> {
        let (term, mut answers) =
            (self.order.as_ref().term, survey(&self.feed, self.witnesses, Some(&self.order)).await);
        answers.retain(|address, _| self.needed.contains(address));
        ensure!(
            answers.values().all(Result::is_ok),
            "each witness must end the old timeline{}. Start it, or go on without it by `--without ADDRESS`",
            failures(&answers)
        );
        ensure!(
            answers.values().flatten().all(|it| it.term == Some(term)),
            "a witness has shown a later timeline"
        );
        Ok(term.timeline.0 * Timeline::SERIALS)
    }
}

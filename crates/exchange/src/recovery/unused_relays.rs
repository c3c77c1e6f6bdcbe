//! Finds the relays of the operator's that got credentials and were never used, so that a recovery need not wait for them.
//!
//! Nothing was acknowledged on such a relay's word before the others had been told of it. So if the relays that a cold start
//! needs have kept their folders, the members learn from them of every one that matters.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures_util::future::join_all;
use tickproof_core::Feed;
use tickproof_feed::Visit;
use tickproof_feed::wire::endpoint;
use tokio::time::timeout;

use crate::files::{self, OperatorFile};
use crate::operator::Operator;
use crate::recovery::checklist::{Custodians, Heard};
use crate::recovery::plan::Plan;
use crate::recovery::relay_heads::HEARING_TIME;

/// Whether each relay that has been judged is unused. A verdict stands, since each change of the plan begins the checks anew.
#[derive(Default)]
pub(crate) struct UnusedRelays(BTreeMap<String, bool>);

impl UnusedRelays {
    /// Takes them out of the plan.
    pub(crate) async fn spare(&mut self, operator: &Operator, plan: &mut Plan) -> Result<()> {
        let (file, listed): (OperatorFile, _) =
            (files::read_toml(&operator.path)?, operator.feed_file()?.relays);
        let named = BTreeSet::from_iter(listed.iter().chain(&file.changing_relays).map(|it| endpoint(it)));
        let is_doubtful = |relay: &&String| {
            !named.contains(relay.as_str()) && !plan.own_relays.contains(relay) && !plan.gives_up(relay)
        };
        let doubtful = BTreeSet::from_iter(file.expected_relays.iter().filter(is_doubtful).cloned());
        let unjudged = Vec::from_iter(doubtful.iter().filter(|relay| !self.0.contains_key(*relay)));
        // With no listed relay, any own one may have confirmed trades.
        if !unjudged.is_empty() && !listed.is_empty() {
            let own = Vec::from_iter(plan.own_relays.present().cloned());
            let relays = Custodians { established: own.clone(), own, listed: listed.clone() };
            let asked = relays.own.iter().chain(&listed).chain(unjudged.iter().copied());
            let answers =
                asked.filter(|it| !plan.gives_up(it)).map(async |it| (it, hear(operator.feed(), it).await));
            let answers = BTreeMap::from_iter(join_all(answers).await);
            let heard = |relay: &String| answers.get(relay).copied().unwrap_or(Heard::Nothing);
            let would_know = relays.missing(false, true, heard).is_empty();
            for relay in unjudged.into_iter().filter(|relay| would_know || heard(relay) != Heard::Nothing) {
                self.0.insert(relay.clone(), heard(relay) == Heard::Nothing);
            }
        }
        plan.relays.retain(|relay| !doubtful.contains(relay) || self.0.get(relay) != Some(&true));
        Ok(())
    }
}

/// A relay of release 0.4.0 keeps no record of the others, so it counts as new.
async fn hear(feed: &Feed, relay: &str) -> Heard {
    let Ok(Ok(mut visit)) = timeout(HEARING_TIME, Visit::start(feed, relay)).await else {
        return Heard::Nothing;
    };
    match timeout(HEARING_TIME, visit.knowledge(feed, relay)).await {
        Ok(Ok((knowledge, _))) if !knowledge.is_new && knowledge.newest.is_some() => Heard::Knowing,
        _ => Heard::New,
    }
}

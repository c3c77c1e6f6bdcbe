//! The one-way steps after which a feed may hold what members and relays of releases up to 0.3.0 cannot build.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::admin::{NodeStatus, Order};
use crate::ledger::{ProgressChange, ProgressStatus};
use crate::operator::Operator;

/// Something that a feed from an earlier release takes only once its operator has enabled it. A new feed has all of them
/// but [`Self::Progress`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Feature {
    /// Publishers may give trades a kind.
    Kinds,
    /// Trades may be busted and corrected.
    Amendments,
    /// Epochs hold the records of their streams, which then outlive a restore.
    Streams,
    /// Every signature binds how far the publishers have come.
    Progress,
}

impl Operator {
    /// Enables a feature for good. It fails unless every member runs and knows of it. Repeating it changes nothing.
    pub async fn enable(&self, feature: Feature) -> Result<()> {
        let (_, leader) = self.wait_for_leader().await?;
        let ready = self.ask_each::<NodeStatus>(&Order::Knows(feature), |_| true).await;
        let name = format!("{feature:?}").to_lowercase();
        for id in leader.members.keys() {
            ensure!(
                ready.iter().any(|member| member.id == *id),
                "exchange-{id} is down or runs a release that knows no {name}; upgrade and start every member first"
            );
        }
        self.tell_leader(&Order::Enable(feature)).await.map(drop)
    }

    /// Has the publisher of this name report its progress, once the feed has [`Feature::Progress`].
    pub async fn require_progress(&self, publisher: &str) -> Result<ProgressStatus> {
        self.change_progress(ProgressChange::Require(publisher.into())).await
    }

    /// Undoes that.
    pub async fn retire_progress(&self, publisher: &str) -> Result<ProgressStatus> {
        self.change_progress(ProgressChange::Retire(publisher.into())).await
    }

    /// Says how far such a publisher may lag.
    pub async fn allow_lag(&self, lag_ms: u32) -> Result<ProgressStatus> {
        self.change_progress(ProgressChange::AllowLag(lag_ms)).await
    }

    async fn change_progress(&self, change: ProgressChange) -> Result<ProgressStatus> {
        self.tell_leader(&Order::Progress(change)).await?.progress.context("the feed signs no progress")
    }
}

//! The operator's side of [`Keeping`]: lets the members and the witnesses delete, on evidence or on the operator's word.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tickproof_core::Epoch;
use tickproof_feed::Visit;
use tickproof_feed::wire::Holdings;
use tickproof_forest::{PAGE_EPOCHS, View};
use tokio::time::{Instant, sleep, timeout};

use crate::admin::Order;
use crate::file_set::FileSet;
use crate::ledger::{Keeping, Witnesses};
use crate::operator::Operator;
use crate::orders::POLL;

/// How long the archive has to answer.
const CALL_TIME: Duration = Duration::from_secs(20);
/// How long it has to sync the page with which a backup ends.
const LAG_TIME: Duration = Duration::from_secs(3);

impl Operator {
    /// What the leader's log says.
    pub async fn keeping(&self) -> Result<Keeping> {
        self.keeping_and_archive().await.map(|(keeping, _)| keeping)
    }

    async fn keeping_and_archive(&self) -> Result<(Keeping, Option<String>)> {
        let (keeping, witnesses): (Keeping, Witnesses) = self.ask_leader(&Order::Keeping, |_| true).await?;
        Ok((keeping, witnesses.archive))
    }

    /// Lets the pages that end by `before` expire, whatever the archive and the backups hold. Any of their files that
    /// neither a member nor the archive has is given up. Returns what the log then says.
    pub async fn release(&self, before: Epoch) -> Result<Keeping> {
        let (_, archive) = self.keeping_and_archive().await?;
        let page = before.0.min(self.wait_for_leader().await?.1.next_epoch) / PAGE_EPOCHS;
        let lost = async {
            let holdings = self.archive_holdings(archive.as_deref()?, page).await.ok()?;
            let lacked = Some(FileSet::of_runs(&holdings.lacked)).filter(|lacked| !lacked.is_empty())?;
            Some(lacked.within(&self.denied().await.ok()?))
        };
        let entry = Keeping { page, owed: 0, gaps: lost.await.unwrap_or_default() };
        self.tell_leader(&Order::Keep(entry, None)).await?;
        self.keeping().await
    }

    /// Lets the pages expire that both the archive and a finished backup hold. The backup's log starts at `view`. An error
    /// says why that is not all of them. A feed with no archive releases nothing so.
    pub(crate) async fn release_backed_up(&self, view: &View) -> Result<()> {
        let (keeping, Some(archive)) = self.keeping_and_archive().await? else { return Ok(()) };
        let end = view.end().0 / PAGE_EPOCHS;
        let (mut holdings, until) = (self.archive_holdings(&archive, end).await?, Instant::now() + LAG_TIME);
        while holdings.end < end && Instant::now() < until {
            sleep(POLL).await;
            holdings = self.archive_holdings(&archive, end).await?;
        }
        let last_head = |page: u64| {
            let last = view.epoch(Epoch((page * PAGE_EPOCHS).checked_sub(1)?)).ok()?;
            Some(last.head.head.digest(view.feed()))
        };
        let lacked =
            [FileSet::of_runs(view.archive().unheld(view).iter()), FileSet::of_runs(&holdings.lacked)];
        let denied = if keeping.page < keeping.owed { self.denied().await? } else { FileSet::default() };
        let entry = keeping.advance(holdings.end.min(end), lacked.each_ref(), &denied);
        let page = entry.page.max(keeping.page);
        if page > keeping.page {
            let is_same = holdings.head.is_some() && holdings.head == last_head(holdings.end);
            ensure!(is_same, "the archive at {archive} does not show the backup's history");
            self.tell_leader(&Order::Keep(entry, last_head(page).map(|head| head.0))).await?;
        }
        let holder = if lacked[0].pages().contains(&page) {
            "this backup".into()
        } else {
            format!("the archive at {archive}")
        };
        ensure!(page >= end, "{holder} lacks epoch {}", page * PAGE_EPOCHS);
        Ok(())
    }

    /// The files that the archive lacks, and that nobody has given up. Those from before the upgrade to release 0.6.0 count
    /// only once a backup has judged them.
    pub async fn lost_at_archive(&self) -> Result<FileSet> {
        let (Keeping { page, owed, gaps }, Some(archive)) = self.keeping_and_archive().await? else {
            return Ok(FileSet::default());
        };
        let lacked = FileSet::of_runs(&self.archive_holdings(&archive, u64::MAX).await?.lacked);
        Ok(lacked.without(&gaps).without(&FileSet::of_pages(page..owed)))
    }

    async fn archive_holdings(&self, address: &str, end: u64) -> Result<Holdings> {
        let call =
            async { Visit::start(self.feed(), address).await?.holdings(self.feed(), address, end).await };
        let answer = async { anyhow::Ok(timeout(CALL_TIME, call).await??) };
        let (holdings, is_own) =
            answer.await.with_context(|| format!("no answer from the archive at {address}"))?;
        ensure!(
            is_own && holdings.is_archive,
            "the relay at {address} does not run with the archive's credentials"
        );
        Ok(holdings)
    }

    /// The files that every member says it does not hold.
    async fn denied(&self) -> Result<FileSet> {
        let mut inventories = Vec::new();
        for mut member in self.links_to_members(CALL_TIME).await? {
            let inventory: Result<crate::Inventory> = member.ask(&Order::Inventory).await;
            inventories.push(inventory.context("a member has not said what history it holds")?);
        }
        Ok(inventories.last().context("there is no member")?.unheld(&inventories))
    }
}

//! Tells whether the leader should go on waiting for the trades files that it lacks.
//!
//! A gap lasts for ever, so new streams must get past it while a member is down.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use tickproof_forest::{FileId, View};
use tokio::time::{sleep, timeout};

use crate::holding::{Holder, Holding};
use crate::peer::Service;
use crate::shared::Shared;

/// How long the relays have to supply one of the files, before the members are asked.
const RELAYS_TIME: Duration = Duration::from_secs(3);

/// How long a member has for each answer.
const MEMBER_TIME: Duration = Duration::from_secs(2);

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// False as soon as one of them has come, or if one still may.
pub(super) async fn are_gone(shared: &Shared, view: &View, missing: &BTreeSet<FileId>) -> bool {
    let has_any = || missing.iter().any(|id| view.archive().has(*id));
    let arrival = async {
        sleep(LOOK_EVERY).await;
        while !has_any() {
            sleep(LOOK_EVERY).await;
        }
    };
    if timeout(RELAYS_TIME, arrival).await.is_ok() {
        return false;
    }
    let members = shared.consensus.members().borrow().clone();
    let others = members.addresses.iter().filter(|(id, _)| **id != shared.id && members.voters.contains(id));
    let peers = Vec::from_iter(others.map(|(id, member)| shared.dialer.peer(*id, member, Service::Gaps)));
    let is_damage = view.archive().files().any(|id| missing.contains(&id));
    are_denied(peers, missing, is_damage).await && !has_any()
}

/// Whether none of the `others` has a file, and most members have said so. If the leader has a damaged copy, that file was in no
/// gap, so all must say so. A gap can be long, and only the ends of each run of pages are asked for.
async fn are_denied(others: Vec<impl Holder>, missing: &BTreeSet<FileId>, is_damage: bool) -> bool {
    let lacks =
        |id: &FileId, page: Option<u64>| page.is_some_and(|page| missing.contains(&FileId { page, ..*id }));
    let is_end = |id: &&FileId| !lacks(id, id.page.checked_sub(1)) || !lacks(id, id.page.checked_add(1));
    let ends = &Vec::from_iter(missing.iter().filter(is_end).copied());
    let asking = others.into_iter().map(|mut member| async move {
        for id in ends {
            if let Holding::Has(_) = timeout(MEMBER_TIME, member.holding(*id)).await.ok()?.ok()? {
                return Some(true);
            }
        }
        Some(false)
    });
    let has = join_all(asking).await;
    let (denials, members) = (1 + has.iter().flatten().count(), 1 + has.len());
    !has.contains(&Some(true)) && if is_damage { denials == members } else { 2 * denials > members }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use anyhow::Result;
    use tickproof_forest::Kind;

    use super::*;

    /// The pages that it has, unless it is silent.
    struct Member(Option<&'static [u64]>);

    impl Holder for Member {
        async fn holding(&mut self, id: FileId) -> Result<Holding> {
            let Some(pages) = self.0 else { return pending().await };
            Ok(if pages.contains(&id.page) { Holding::Has("file".into()) } else { Holding::Lacks })
        }
    }

    async fn ask(others: [Option<&'static [u64]>; 2], is_damage: bool) -> bool {
        let missing = [0, 1, 2, 3, 9].map(|page| FileId { kind: Kind::Trades, page });
        are_denied(others.map(Member).into(), &missing.into(), is_damage).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_gap_needs_the_word_of_most_members_and_damage_that_of_all() {
        assert!(ask([Some(&[]), None], false).await);
        assert!(!ask([None, None], false).await);
        assert!(!ask([Some(&[]), None], true).await);
        assert!(ask([Some(&[]), Some(&[5])], true).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_gap_hides_no_later_file_that_a_member_has() {
        for pages in [&[3], &[9]] {
            assert!(!ask([Some(&[]), Some(pages)], false).await);
        }
    }
}

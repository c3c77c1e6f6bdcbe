//! What the members hold of a history file: each one's own answer, and what follows from all of them.
//!
//! A member or a backup gives up on a file only when every member has said that it has none. Silence, a refusal and a
//! copy that is no good say nothing of the kind. Only voters are asked: a replacement has its files from them, and may
//! have been given up.

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tickproof_forest::{FileId, Unavailable};
use tokio::task::spawn_blocking;

use crate::outlet::Outlet;

/// What one member holds of a file, or all together.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Holding<T = Bytes> {
    /// It is older than the retention.
    Expired,
    Has(T),
    /// It is within the retention, and absent or damaged.
    Lacks,
}

/// This node's answer. It gives none about a file that it has yet to write, or cannot read just now.
pub(crate) async fn own_holding(outlet: &Outlet, id: FileId) -> Result<Holding> {
    let view = outlet.view().filter(|_| outlet.is_serving()).context("starting")?;
    let read = move || match view.archive().export(id) {
        Ok(bytes) => Ok(Holding::Has(bytes.into())),
        Err(Unavailable::Expired) => Ok(Holding::Expired),
        Err(_) if !view.archive().is_missing(&view, id) => bail!("{id} cannot be read at present"),
        Err(_) if id.page < view.archive().oldest_owed(&view, id.kind) => Ok(Holding::Expired),
        Err(_) => Ok(Holding::Lacks),
    };
    spawn_blocking(read).await?
}

/// A way to ask one member for its [`own_holding`].
pub(crate) trait Holder {
    fn holding(&mut self, id: FileId) -> impl Future<Output = Result<Holding>> + Send;
}

/// Asks `members`, who must be all, in turn until one has a copy that `take` succeeds with. Failing that, the file has
/// expired if all say so, and is lacking if each says one or the other. Any other outcome is an error.
pub(crate) async fn seek<T, F: Future<Output = Result<T>>>(
    members: &mut [impl Holder],
    id: FileId,
    mut take: impl FnMut(Bytes) -> F,
) -> Result<Holding<T>> {
    let mut together = Ok(Holding::Expired);
    for member in members {
        match member.holding(id).await {
            Ok(Holding::Expired) => {}
            Ok(Holding::Lacks) => together = together.and(Ok(Holding::Lacks)),
            Ok(Holding::Has(bytes)) => match take(bytes).await {
                Ok(taken) => return Ok(Holding::Has(taken)),
                Err(error) => together = Err(error),
            },
            Err(error) => together = Err(anyhow!("a member has not said whether it has {id}: {error:#}")),
        }
    }
    together
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};
    use std::time::Duration;

    use anyhow::ensure;
    use tickproof_forest::Kind;
    use tokio::time::timeout;

    use super::*;

    #[derive(Clone, Copy, Debug)]
    enum Member {
        Sound,
        Spoiled,
        Expired,
        Lacks,
        Refuses,
        TimesOut,
    }

    impl Holder for Member {
        async fn holding(&mut self, _: FileId) -> Result<Holding> {
            match self {
                Self::Sound => Ok(Holding::Has("sound".into())),
                Self::Spoiled => Ok(Holding::Has("spoiled".into())),
                Self::Expired => Ok(Holding::Expired),
                Self::Lacks => Ok(Holding::Lacks),
                Self::Refuses => bail!("starting"),
                Self::TimesOut => Ok(timeout(Duration::ZERO, pending()).await?),
            }
        }
    }

    /// The outcome, which must be the same in either order.
    async fn outcome(a: Member, b: Member) -> Option<Holding<()>> {
        let check = |bytes: Bytes| -> Result<()> {
            ensure!(bytes == "sound");
            Ok(())
        };
        let (id, take) = (FileId { kind: Kind::Page, page: 0 }, |bytes| ready(check(bytes)));
        let outcome = seek(&mut [a, b], id, take).await.ok();
        assert_eq!(seek(&mut [b, a], id, take).await.ok(), outcome, "{a:?} and {b:?}");
        outcome
    }

    #[tokio::test]
    async fn a_timeout_a_refusal_or_a_spoiled_copy_is_no_denial() {
        for unsure in [Member::TimesOut, Member::Refuses, Member::Spoiled] {
            assert_eq!(outcome(unsure, Member::Lacks).await, None);
            assert_eq!(outcome(unsure, Member::Expired).await, None);
            assert_eq!(outcome(unsure, Member::Sound).await, Some(Holding::Has(())));
        }
    }

    #[tokio::test]
    async fn a_file_has_expired_only_if_it_has_at_every_member() {
        assert_eq!(outcome(Member::Expired, Member::Expired).await, Some(Holding::Expired));
        assert_eq!(outcome(Member::Expired, Member::Lacks).await, Some(Holding::Lacks));
    }
}

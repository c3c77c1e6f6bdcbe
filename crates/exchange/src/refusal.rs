//! Why a member does not do what another member or the operator has asked.

use serde::{Deserialize, Serialize};

/// The causes that a caller acts on. One can be an error by itself, or the context of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Cause {
    /// The command never reached the log, and so can be given again.
    #[error("nothing was changed, since no leader is in touch with a majority")]
    NotLeading,
    /// The next leader may be able to finish it.
    #[error("the change of members is unfinished; repeat the command")]
    Unfinished,
    /// It may pass, as when the witnesses have been heard.
    #[error("the key cannot be changed yet")]
    KeyNotYet,
    /// It may pass, as when a new witness has just started.
    #[error("the witnesses were not changed, since the leader has no recent word of a sync from")]
    NotSynced,
    /// The caller has left for good. That shows a later log, and so is no silence.
    #[error("has been replaced")]
    Replaced,
}

impl Cause {
    /// A refusal whose reason says `more` after this.
    pub(crate) fn and(self, more: impl AsRef<str>) -> Refusal {
        Refusal { reason: format!("{self}{}", more.as_ref()), cause: Some(self) }
    }

    /// That of `error`, or of any of its contexts.
    pub(crate) fn of(error: &anyhow::Error) -> Option<Self> {
        error.downcast_ref().copied().or_else(|| error.downcast_ref::<Refusal>()?.cause)
    }
}

/// A node's own answer. After any other failure of a call, it may have done what was asked.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{reason}")]
pub(crate) struct Refusal {
    reason: String,
    pub(crate) cause: Option<Cause>,
}

impl Refusal {
    /// What the replaced node `id` gets for any request.
    pub(crate) fn replaced(id: u64) -> Self {
        Self { reason: format!("exchange-{id} {}", Cause::Replaced), cause: Some(Cause::Replaced) }
    }
}

impl From<anyhow::Error> for Refusal {
    fn from(error: anyhow::Error) -> Self {
        // A third node's word that this one is replaced says nothing of the caller.
        Self {
            reason: format!("{error:#}"),
            cause: Cause::of(&error).filter(|cause| *cause != Cause::Replaced),
        }
    }
}

#[cfg(test)]
mod tests {
    use anyhow::anyhow;

    use super::*;

    #[test]
    fn a_cause_reaches_the_caller_by_its_type_and_never_by_its_words() {
        let received = |error: anyhow::Error| {
            let sent = postcard::to_stdvec(&Refusal::from(error)).unwrap();
            Cause::of(&postcard::from_bytes::<Refusal>(&sent).unwrap().into())
        };
        assert_eq!(received(Cause::NotLeading.into()), Some(Cause::NotLeading));
        assert_eq!(received(anyhow!("no answer").context(Cause::Unfinished)), Some(Cause::Unfinished));
        assert_eq!(
            received(anyhow!("no answer").context(Cause::Unfinished.and(" later"))),
            Some(Cause::Unfinished)
        );
        assert_eq!(received(anyhow!("{}", Cause::NotLeading)), None);
        assert_eq!(received(Refusal::replaced(1).into()), None);
    }
}

//! The kinds of thing that are counted, with their names in labels.

use tickproof_client::{Refusal, Rejection};

/// What a target did about one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    OnTime,
    Late,
    Silent,
    Unreachable,
    Refused,
    Rejected,
}

/// Why a target gives no results.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Trouble {
    Silent,
    Unreachable,
    Refused(Refusal),
    Rejected(Flaw),
}

/// Why a message failed verification.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flaw {
    FalseProof,
    /// A captive portal or a broken proxy causes this too.
    Malformed,
    /// An honest relay that is behind a change of key causes this too.
    RetiredKey,
}

impl Outcome {
    pub const ALL: [Self; 6] =
        [Self::OnTime, Self::Late, Self::Silent, Self::Unreachable, Self::Refused, Self::Rejected];

    pub fn name(self) -> &'static str {
        match self {
            Self::OnTime => "on_time",
            Self::Late => "late",
            Self::Silent => "silent",
            Self::Unreachable => "unreachable",
            Self::Refused => "refused",
            Self::Rejected => "rejected",
        }
    }
}

impl Trouble {
    pub fn outcome(self) -> Outcome {
        match self {
            Self::Silent => Outcome::Silent,
            Self::Unreachable => Outcome::Unreachable,
            Self::Refused(_) => Outcome::Refused,
            Self::Rejected(_) => Outcome::Rejected,
        }
    }
}

impl Flaw {
    pub const ALL: [Self; 3] = [Self::FalseProof, Self::Malformed, Self::RetiredKey];

    pub fn name(self) -> &'static str {
        match self {
            Self::FalseProof => "false_proof",
            Self::Malformed => "malformed",
            Self::RetiredKey => "retired_key",
        }
    }
}

impl From<Rejection> for Flaw {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::Malformed(_) => Self::Malformed,
            Rejection::RetiredKey(_) => Self::RetiredKey,
            _ => Self::FalseProof,
        }
    }
}

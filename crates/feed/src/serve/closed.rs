//! Who gets trades from a node of a closed feed: the exchange's members, and relays with credentials that know it to be closed.
//!
//! A relay says so only once it holds the signed list. So one that is too old to check tokens gets nothing, and nor does one
//! that has yet to learn that it must.

use tickproof_core::PublicKey;

use super::gate::{Caller, Gate};
use crate::sender::Rank;
use crate::wire::{Refusal, Request};

/// What a caller has shown that counts only on a closed feed.
#[derive(Clone, Copy)]
pub(super) struct Papers {
    /// The key with which it has answered the challenge.
    pub key: Option<PublicKey>,
    pub checks_tokens: bool,
}

impl Gate {
    /// Fails unless `caller` may have a link, or an answer that is not [public](is_public).
    pub fn admit(&self, caller: &Caller, papers: Papers) -> Result<(), Refusal> {
        match self.node.roster.members_key() {
            None => Ok(()),
            members_key if members_key == papers.key => Ok(()),
            _ if self.standing(caller).0 == Rank::Stranger => Err(Refusal::Closed),
            _ if !papers.checks_tokens => Err(Refusal::Version),
            _ => Ok(()),
        }
    }
}

/// Whether anybody may make this call. None of their answers holds a trade or a summary.
pub(super) fn is_public(request: &Request) -> bool {
    use Request::*;
    matches!(
        request,
        Report
            | FinalReport
            | Relays(_)
            | Revocations(_)
            | Upstreams
            | Lineup(_)
            | Holds(_)
            | Synced(_)
            | Stored(_)
            | Testify(_)
            | Archive
            | Kept
            | Branches
            | Holdings(..)
    )
}

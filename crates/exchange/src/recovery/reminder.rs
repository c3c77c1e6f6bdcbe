//! Tells restored members of what the operator has set up since their backup, beyond what a [plan](super::plan) waits for.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tickproof_feed::wire::Place;

use crate::consensus::LineupSource;
use crate::files::{self, OperatorFile};
use crate::member::{Member, NodeId};
use crate::operator::Operator;
use crate::recovery::state::Recovery;

/// A [`Place`], as `operator.toml` and the orders have it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct EntryId([u64; 3]);

impl From<Place> for EntryId {
    fn from(Place { term, leader, index }: Place) -> Self {
        Self([term, leader, index])
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Reminder {
    /// A committed entry since the last replacement, and the members there.
    lineup: Option<(EntryId, BTreeMap<NodeId, Member>)>,
}

impl Operator {
    pub(crate) fn reminder(&self) -> Result<Reminder> {
        let file: OperatorFile = files::read_toml(&self.path)?;
        Ok(Reminder { lineup: file.members_at.zip(Some(file.members)) })
    }
}

impl Reminder {
    pub(crate) fn apply(self, node: &Recovery) {
        if let Some((EntryId([term, leader, index]), members)) = self.lineup
            && node.agreement.doubt.is_own()
        {
            node.consensus.note_lineup(LineupSource::Operator, Place { term, leader, index }, members);
        }
    }
}

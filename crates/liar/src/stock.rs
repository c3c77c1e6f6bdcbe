//! Doctored updates, made ahead for all of a relay's threads together, since a fork costs as much as an epoch.

use std::sync::Arc;

use tickproof_core::Cursor;
use tickproof_core::proof::plan::Plan;
use tickproof_forest::View;

use crate::{Doctor, Mode, Victim};

/// Bundles, each with the id of its query.
type ById = Vec<(u32, Vec<u8>)>;

pub(crate) struct Stock {
    doctor: Doctor,
    /// The orders under which it was filled.
    mode: Option<Mode>,
    /// Those whose next update is to be doctored, so that all who are due in an epoch share one fork.
    pub victims: Vec<Victim>,
    /// They are kept for a while, since a subscriber asks again.
    doctored: foldhash::HashMap<(Arc<Plan>, Cursor), ById>,
}

impl Stock {
    pub fn new(seed: u64) -> Self {
        Self { doctor: Doctor::new(seed), mode: None, victims: Vec::new(), doctored: Default::default() }
    }

    /// Doctors the updates that are due by `view`, and forgets those that were due before the edge `oldest`.
    pub fn observe(&mut self, view: &Arc<View>, mode: Option<Mode>, oldest: u64) {
        if std::mem::replace(&mut self.mode, mode) != mode {
            self.victims.clear();
            self.doctored.clear();
        }
        self.doctor.observe(view.clone());
        self.doctored.retain(|(plan, cursor), _| cursor.known.0 + plan.step >= oldest);
        let due: Vec<_> = self.victims.extract_if(.., |victim| victim.to <= view.end()).collect();
        if !due.is_empty() {
            for (Victim { id, plan, cursor, .. }, lie) in due.iter().zip(self.doctor.lies(&due)) {
                lie.into_iter().for_each(|lie| {
                    self.doctored.entry((plan.clone(), *cursor)).or_default().push((*id, lie))
                });
            }
        }
    }

    /// The lies for a query's update from `cursor`.
    pub fn lies(&self, plan: &Plan, cursor: Cursor) -> Option<&ById> {
        self.doctored.get(&(Arc::new(plan.clone()), cursor))
    }
}

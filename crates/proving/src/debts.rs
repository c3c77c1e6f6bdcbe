//! What delayed queries owe their byte budgets. A subscriber answers a delay with a new lease, so a debt outlives its lease.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::sync::{Mutex, MutexGuard, PoisonError};

use tickproof_core::{Epoch, Feed, SECOND};
use tickproof_delivery::relay::Declined;
use tickproof_protocol::TokenBucket;

use crate::OpenQuery;
use crate::budget::Budget;

/// How long a paid debt is remembered. A query that returns within it is still charged for what it has missed.
const MEMORY_NS: u64 = 60 * SECOND as u64;

/// The debts at one relay, which all its threads share. Only a query that has spent its savings has one.
///
/// A subscription is known by its address, its plan and its first result, so that nobody can run up a debt for another address.
/// Others at its address may look the same, so what it has asked for twice is charged to its lease alone.
#[derive(Debug, Default)]
pub struct Debts(Mutex<HashMap<u64, Debt>>);

#[derive(Clone, Copy, Debug)]
struct Debt {
    owed: TokenBucket,
    reached: Epoch,
    not_before: Epoch,
    charged_from: Epoch,
}

impl Debts {
    /// Takes in a query that a task has moved on, when the feed has reached `end`.
    pub(crate) fn note(&self, query: &OpenQuery, budget: &Budget, feed: &Feed, end: Epoch) {
        let (mut debts, &OpenQuery { mut owed, reached, charged_from, .. }) = (self.lock(), query);
        let not_before = budget.charge(&mut owed, 0, end);
        let is_delayed = query.is_costly && query.not_before >= end;
        if is_delayed || !debts.is_empty() && debts.contains_key(&key(&debts, query)) {
            let key = key(&debts, query);
            if debts.insert(key, Debt { owed, reached, not_before, charged_from }).is_none() {
                debts.retain(|_, debt| debt.is_remembered(feed, end));
            }
        }
    }

    /// Gives a query that has just been opened the debt that it left, if any. It is declined while that is unpaid, since its
    /// old lease may still be open, and each of the two would get the whole budget.
    pub(crate) fn restore(&self, query: &mut OpenQuery, feed: &Feed, end: Epoch) -> Result<(), Declined> {
        let debts = self.lock();
        if !debts.is_empty()
            && !query.is_unweighed
            && let Some(debt) = debts.get(&key(&debts, query)).filter(|debt| debt.is_remembered(feed, end))
        {
            Debt {
                owed: query.owed,
                reached: query.reached,
                not_before: query.not_before,
                charged_from: query.charged_from,
            } = *debt;
            (query.spent, query.is_costly) = (debt.owed, true);
            if debt.not_before >= end {
                return Err(Declined::busy(
                    "this query has outgrown this relay's byte budget, so its results are delayed",
                ));
            }
        }
        Ok(())
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<u64, Debt>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Debt {
    fn is_remembered(&self, feed: &Feed, end: Epoch) -> bool {
        end.0 <= self.not_before.0 + MEMORY_NS / feed.epoch_ns
    }
}

/// A keyed hash, since a plan may take hundreds of kilobytes and subscribers choose it.
fn key(debts: &HashMap<u64, Debt>, query: &OpenQuery) -> u64 {
    debts.hasher().hash_one((query.user, query.stream.plan(), query.stream.cursor().first))
}

//! The order in which jobs are proven.
//!
//! A job has a deadline, so one kind outranks the next by a fixed time and starves nobody. That time counts anew whenever its
//! subscriber, or its address, has had a turn. So a newcomer waits for one job of each, however many those have queued.

use std::collections::{BTreeSet, HashMap};
use std::hash::Hash;

use tickproof_core::{MS, NEVER, Nanos, SECOND};

use super::{Job, JobId, User};

/// How long a job yields for each step of urgency.
const PATIENCE: Nanos = 250 * MS;
/// It also yields this long for each packet that its subscriber has lately had, so small answers pass huge ones.
const YIELD_PER_PACKET: Nanos = MS;
const LONGEST_YIELD: Nanos = 5 * SECOND;

/// A job's machine, and its name there.
pub type JobName = (usize, JobId);

/// The jobs of all of a relay's machines that wait for a thread.
#[derive(Default)]
pub struct JobLine {
    by_user: Turns<User, Turns<(usize, u64), BTreeSet<Entry>>>,
    /// Each job's address, its lease, and its own entry.
    jobs: HashMap<JobName, (User, u64, Entry)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    deadline: Nanos,
    name: JobName,
    patience: Nanos,
}

trait Line: Default {
    fn next(&self) -> Option<Entry>;
}

/// Parties that take turns, each with a line of its own.
struct Turns<K, L> {
    /// With when each last had a turn.
    parties: HashMap<K, (Nanos, L)>,
    /// The next of each.
    fronts: BTreeSet<Entry>,
}

impl JobLine {
    /// Adds a job of a `machine`, which has waited `since` then.
    pub fn push(&mut self, machine: usize, job: &Job, since: Nanos) {
        let for_weight = ((YIELD_PER_PACKET as f32 * job.weight) as Nanos).min(LONGEST_YIELD);
        let patience = PATIENCE * job.urgency as Nanos + for_weight;
        let entry = Entry { deadline: since + patience, name: (machine, job.id), patience };
        self.remove(entry.name);
        self.jobs.insert(entry.name, (job.user, job.lease, entry));
        self.by_user
            .change(job.user, None, |it| it.change((machine, job.lease), None, |own| _ = own.insert(entry)));
    }

    /// Takes a job out, if it waits.
    pub fn remove(&mut self, name: JobName) {
        self.take(name, None);
    }

    /// The job whose turn it is.
    pub fn pop(&mut self, now: Nanos) -> Option<JobName> {
        let name = self.by_user.next()?.name;
        self.take(name, Some(now));
        Some(name)
    }

    fn take(&mut self, name: JobName, turn_at: Option<Nanos>) {
        if let Some((user, lease, entry)) = self.jobs.remove(&name) {
            self.by_user.change(user, turn_at, |it| {
                it.change((name.0, lease), turn_at, |own| _ = own.remove(&entry))
            });
        }
    }
}

impl<K: Copy + Eq + Hash, L: Line> Turns<K, L> {
    fn change(&mut self, key: K, turn_at: Option<Nanos>, change: impl FnOnce(&mut L)) {
        let front = |(turn_at, line): &(Nanos, L)| {
            line.next().map(|next| Entry { deadline: next.deadline.max(turn_at + next.patience), ..next })
        };
        let party = self.parties.entry(key).or_insert_with(|| (-NEVER, L::default()));
        front(party).inspect(|front| _ = self.fronts.remove(front));
        change(&mut party.1);
        party.0 = turn_at.unwrap_or(party.0);
        match front(party) {
            Some(front) => _ = self.fronts.insert(front),
            None => _ = self.parties.remove(&key),
        }
    }
}

impl<K, L> Default for Turns<K, L> {
    fn default() -> Self {
        Self { parties: HashMap::new(), fronts: BTreeSet::new() }
    }
}

impl<K, L> Line for Turns<K, L> {
    fn next(&self) -> Option<Entry> {
        self.fronts.next()
    }
}

impl Line for BTreeSet<Entry> {
    fn next(&self) -> Option<Entry> {
        self.first().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::relay::Urgency;

    /// The jobs that go before a newcomer's from `address`, while so many `leases` of address 1 have 64 each.
    fn jobs_ahead(leases: u64, address: u8) -> usize {
        let job = |number, address, lease| Job {
            id: JobId { number, slot: 0, query: 0 },
            query: 0,
            budget_bytes: 0,
            urgency: Urgency::FirstWindow,
            weight: 0.0,
            is_heavy: false,
            user: User::of([192, 0, 2, address].into()),
            lease,
        };
        let (mut line, mut times) = (JobLine::default(), (1..).map(|turn| turn * 50 * MS));
        (0..64 * leases).for_each(|number| line.push(0, &job(number, 1, number / 64), 0));
        line.pop(times.next().unwrap());
        let newcomers = job(u64::MAX, address, leases);
        line.push(0, &newcomers, times.next().unwrap());
        let order = Vec::from_iter(times.map_while(|now| line.pop(now)));
        assert!(order.len() as u64 == 64 * leases && line.by_user.parties.is_empty());
        order.iter().position(|name| name.1 == newcomers.id).unwrap()
    }

    #[test]
    fn a_newcomer_waits_for_one_job_of_each_other_address_and_of_each_neighbour() {
        assert_eq!([jobs_ahead(100, 2), jobs_ahead(8, 1)], [1, 8]);
    }
}

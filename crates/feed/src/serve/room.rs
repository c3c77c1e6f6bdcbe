//! A limit on connections under which the heaviest user yields.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;

use parking_lot::Mutex;
use tokio::task::AbortHandle;

pub(crate) struct Room {
    places: usize,
    /// The task of each connection, oldest first.
    tasks: Mutex<VecDeque<(IpAddr, AbortHandle)>>,
}

impl Room {
    pub fn new(places: usize) -> Self {
        Self { places, tasks: Mutex::default() }
    }

    /// Adds a connection's task. If that is one too many, ends the oldest of the address that has most, and says so.
    pub fn add(&self, ip: IpAddr, task: AbortHandle) -> bool {
        let tasks = &mut *self.tasks.lock();
        tasks.retain(|(_, task)| !task.is_finished());
        tasks.push_back((holder(ip), task));
        if tasks.len() <= self.places {
            return false;
        }
        let mut counts = HashMap::<IpAddr, usize>::new();
        tasks.iter().for_each(|(ip, _)| *counts.entry(*ip).or_default() += 1);
        let most = counts.values().max();
        let oldest = tasks.iter().position(|(ip, _)| counts.get(ip) == most);
        oldest.and_then(|oldest| tasks.remove(oldest)).inspect(|(_, task)| task.abort()).is_some()
    }
}

/// One customer has a whole /64 of IPv6.
fn holder(ip: IpAddr) -> IpAddr {
    match ip.to_canonical() {
        IpAddr::V6(ip) => IpAddr::V6((ip.to_bits() >> 64 << 64).into()),
        ip => ip,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_address_with_most_loses_its_oldest() {
        let room = Room::new(3);
        let enter = |ip: &str| {
            let task = tokio::spawn(std::future::pending::<()>());
            (room.add(ip.parse().unwrap(), task.abort_handle()), task)
        };
        let entered = ["10.0.0.1", "2001:db8::1", "2001:db8::2", "2001:db8::3", "10.0.0.2"].map(enter);
        tokio::task::yield_now().await;
        assert_eq!(entered.each_ref().map(|(evicted, _)| *evicted), [false, false, false, true, true]);
        assert_eq!(entered.map(|(_, task)| task.is_finished()), [false, true, true, false, false]);
    }
}

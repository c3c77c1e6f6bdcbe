//! A limited number of something, of which no address can take all.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::failure::Failure;

/// An address gets a seat only while it holds fewer than this many times the free ones. So one takes at most three
/// quarters, and the next three quarters of the rest.
const HELD_PER_FREE: usize = 3;

pub(crate) struct Seats {
    held: Arc<Mutex<Held>>,
    pub most: usize,
    /// What they are, and the flag that limits them.
    what: &'static str,
}

#[derive(Default)]
struct Held {
    all: usize,
    by_address: HashMap<IpAddr, usize>,
}

/// It is free again once this is dropped.
pub(crate) struct Seat {
    pub holder: IpAddr,
    held: Arc<Mutex<Held>>,
}

impl Seats {
    pub fn new(most: usize, what: &'static str) -> Self {
        Self { held: Arc::default(), most, what }
    }

    pub fn take(&self, holder: IpAddr) -> Result<Seat, Failure> {
        let (Self { most, what, .. }, mut held) = (self, self.held.lock());
        let (free, own) = (most - held.all, held.by_address.get(&holder).copied().unwrap_or(0));
        if free == 0 {
            return Err(Failure::unavailable(format!("this server is full, at {most} {what}")));
        } else if own >= HELD_PER_FREE * free {
            return Err(Failure::unavailable(format!("your address has its share, {own} of {most} {what}")));
        }
        held.all += 1;
        held.by_address.insert(holder, own + 1);
        Ok(Seat { holder, held: self.held.clone() })
    }

    pub fn taken(&self) -> usize {
        self.held.lock().all
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut held = self.held.lock();
        held.all -= 1;
        if let Some(own @ 2..) = held.by_address.remove(&self.holder) {
            held.by_address.insert(self.holder, own - 1);
        }
    }
}

#[test]
fn each_address_leaves_a_quarter_of_what_it_finds_and_gives_its_seats_back() {
    let seats = Seats::new(2000, "seats");
    let take_all = |host| Vec::from_iter(std::iter::from_fn(|| seats.take([10, 0, 0, host].into()).ok()));
    let held = [1, 2, 3].map(take_all);
    assert_eq!(held.each_ref().map(Vec::len), [1500, 375, 94]);
    drop(held);
    assert!(seats.taken() == 0 && seats.held.lock().by_address.is_empty());
}

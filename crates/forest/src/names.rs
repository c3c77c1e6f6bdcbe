//! The symbols that a feed has seen. Lane 0 is the market's, with the empty name, and each other lane gets the
//! next number at its first trade.

use std::sync::Arc;

use tickproof_core::Symbol;
use tickproof_core::kind::market_of;
use tickproof_core::proof::name::SignedName;

/// Both lists are cut into runs of about this length, so that a new name copies only one run of each.
const RUN: usize = 512;

type Start = [u8; 8];

/// A name's first bytes. Names that differ in these are in their order.
fn start(name: &str) -> Start {
    std::array::from_fn(|index| name.as_bytes().get(index).copied().unwrap_or(0))
}

#[derive(Clone, Debug)]
pub(crate) struct Names {
    by_lane: Vec<Arc<Vec<Symbol>>>,
    /// The lanes in the order of their names, each with its name's [`start`], which spares a search most names' memory.
    sorted: Vec<Arc<Vec<(Start, u32)>>>,
    /// Whether a kind of trade has a market beside the regular one. Otherwise a name that reads as a kind's is a symbol
    /// that an earlier release has signed.
    pub has_kinds: bool,
}

impl Default for Names {
    fn default() -> Self {
        Self {
            by_lane: vec![Arc::new(vec![Symbol::default()])],
            sorted: vec![Arc::new(vec![(start(""), 0)])],
            has_kinds: false,
        }
    }
}

impl Names {
    pub fn len(&self) -> usize {
        (self.by_lane.len() - 1) * RUN + self.by_lane[self.by_lane.len() - 1].len()
    }

    #[inline]
    pub fn get(&self, lane: u32) -> &Symbol {
        &self.by_lane[lane as usize / RUN][lane as usize % RUN]
    }

    /// A lane's name in a table or a checkpoint.
    #[inline]
    pub fn listed(&self, lane: u32) -> SignedName<'_> {
        let text = &**self.get(lane);
        SignedName { text, is_fenced: self.has_kinds && !market_of(text).is_empty() }
    }

    /// A lane's name in its leaf. A symbol's has no fence, since that leaf may prove a regular symbol absent.
    #[inline]
    pub fn of_leaf(&self, lane: u32) -> SignedName<'_> {
        let name = self.listed(lane);
        SignedName { is_fenced: name.is_fenced && market_of(name.text) == name.text, ..name }
    }

    /// The lane of `name`, or else of the last name before it.
    pub fn cover(&self, name: &str) -> u32 {
        let (run, index) = self.find(name);
        self.sorted[run][index].1
    }

    fn find(&self, name: &str) -> (usize, usize) {
        let sought = u64::from_be_bytes(start(name));
        let is_reached = |&(start, lane): &(Start, u32)| match u64::from_be_bytes(start) {
            start if start == sought => **self.get(lane) <= *name,
            start => start < sought,
        };
        let run = self.sorted.partition_point(|run| is_reached(&run[0])) - 1;
        (run, self.sorted[run].partition_point(is_reached) - 1)
    }

    /// Every lane, in the order of names.
    pub fn sorted(&self) -> impl Iterator<Item = u32> {
        self.sorted.iter().flat_map(|run| run.iter().map(|(_, lane)| *lane))
    }

    /// The lanes whose names start with `prefix`, in order.
    pub fn with_prefix<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = u32> {
        let (run, index) = self.find(prefix);
        let first = index + usize::from(**self.get(self.sorted[run][index].1) < *prefix);
        let lanes = self.sorted[run..].iter().flat_map(|run| run.iter().map(|(_, lane)| *lane)).skip(first);
        lanes.take_while(move |lane| self.get(*lane).starts_with(prefix))
    }

    /// Gives a new name the next lane. Returns that, and the lane that covered the name until now.
    pub fn add(&mut self, name: &str) -> (u32, u32) {
        let (lane, (run, index)) = (self.len(), self.find(name));
        self.by_lane.resize_with(lane / RUN + 1, Arc::default);
        Arc::make_mut(&mut self.by_lane[lane / RUN]).push(name.into());
        let lanes = Arc::make_mut(&mut self.sorted[run]);
        let before = lanes[index].1;
        lanes.insert(index + 1, (start(name), lane as u32));
        if lanes.len() == 2 * RUN {
            let later = lanes.split_off(RUN);
            self.sorted.insert(run + 1, Arc::new(later));
        }
        (lane as u32, before)
    }
}

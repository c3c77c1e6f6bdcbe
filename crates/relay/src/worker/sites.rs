//! Finds the addresses that many subscribers share, as behind a gateway, so that their packets can leave together.
//!
//! A tunnel or gateway handles a run of packets for one address at a fraction of the cost of as many scattered ones.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::hash::BuildHasher;
use std::net::IpAddr;

/// Fewer connections than this gain less from a run than they lose by reading the trees out of order.
const FEWEST: u32 = 16;

/// One worker's connections at each address.
#[derive(Default)]
pub(crate) struct Sites(HashMap<IpAddr, u32>);

impl Sites {
    pub fn enter(&mut self, address: IpAddr) {
        *self.0.entry(address).or_default() += 1;
    }

    pub fn leave(&mut self, address: IpAddr) {
        if let Entry::Occupied(mut count) = self.0.entry(address) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }

    /// An address's place in the order of sending, or 0 if few share it. Each worker has its own order, or all relays
    /// would send to one site at once.
    pub fn rank(&self, address: IpAddr) -> u16 {
        let shared = self.0.get(&address).is_some_and(|count| *count >= FEWEST);
        if shared { self.0.hasher().hash_one(address) as u16 | 1 } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_has_a_rank_only_while_many_share_it_and_is_then_forgotten() {
        let (mut sites, address) = (Sites::default(), [10, 0, 0, 1].into());
        (0..FEWEST).for_each(|_| sites.enter(address));
        assert!(sites.rank(address) > 0 && sites.rank([10, 0, 0, 2].into()) == 0);
        sites.leave(address);
        assert_eq!(sites.rank(address), 0);
        (1..FEWEST).for_each(|_| sites.leave(address));
        assert!(sites.0.is_empty());
    }
}

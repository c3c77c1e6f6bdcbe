//! The symbols that a feed has seen.

use rustc_hash::FxHashMap;
use tickproof_core::proof::table::chain_name;
use tickproof_core::{Digest, Symbol};

/// Lane 0 is the market's, with the empty name. Each symbol gets the next lane at its first trade.
#[derive(Clone, Debug, Default)]
pub(crate) struct Names {
    pub ids: FxHashMap<Symbol, u32>,
    /// For each lane, its name and the name that sorts next.
    pub lanes: Vec<(Symbol, Symbol)>,
    /// In the order of names.
    pub sorted: Vec<(Symbol, u32)>,
    /// The hash chain of the symbols, in the order of lanes.
    pub chain: Digest,
}

impl Names {
    /// Gives a name the next lane. Call [`Self::relink`] after the last.
    pub fn add(&mut self, name: &str) -> u32 {
        let (id, name) = (self.lanes.len() as u32, Symbol::from(name));
        if id > 0 {
            self.chain = chain_name(&self.chain, &name);
        }
        self.ids.insert(name.clone(), id);
        self.sorted.push((name.clone(), id));
        self.lanes.push((name, Symbol::default()));
        id
    }

    /// Sorts in the new names, and marks each lane that another name now follows.
    pub fn relink(&mut self, changed: &mut [bool]) {
        self.sorted.sort();
        for ((_, id), (name, _)) in self.sorted.iter().zip(&self.sorted[1..]) {
            let (_, next) = &mut self.lanes[*id as usize];
            if next != name {
                *next = name.clone();
                changed[*id as usize] = true;
            }
        }
    }
}

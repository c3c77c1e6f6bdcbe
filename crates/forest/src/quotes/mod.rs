//! What every node derives for each edge, so that live results need no proof from history: each lane's quote, the
//! salted tree over them, and the movers. None of it is stored, and no head commits to it.
//!
//! | Step | When | Makes |
//! |---|---|---|
//! | [`Trail::push`] | With every epoch | The prices of the last few seconds |
//! | [`Unsalted::new`] | Beside the building of the head | The quotes, their digests and the movers |
//! | [`Unsalted::sign`], [`Unsalted::check`] | After it | The tree, and [`Quotes`] that may be served |
//!
//! The bytes follow from the history alone. A node that has not yet followed [`LONGEST_HORIZON`] epochs derives none.
//! See `journal/deriving-quotes.md`.
//!
//! [`LONGEST_HORIZON`]: tickproof_core::proof::quote::LONGEST_HORIZON

mod agreed;
mod attestation;
mod movers;
mod sheet;
#[cfg(test)]
mod tests;
mod trail;
mod tree;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tickproof_core::proof::quote::{Quote, Salt};
use tickproof_core::proof::quoted::{SignedStatement, Statement};
use tickproof_core::proof::totals::Totals;
use tickproof_core::{Feed, Head, SignedHead, Signer, Stint};

pub(crate) use self::agreed::Permit;
pub use self::attestation::Attestation;
use self::sheet::Sheet;
pub(crate) use self::sheet::{Basis, Unsalted};
pub(crate) use self::trail::{Trading, Trail};
use self::tree::{MAX_SLOTS, SaltedTree};
use crate::View;
use crate::threads::Threads;

/// The edges that every node remembers: a catch-up of ten seconds, and the step before it.
pub(crate) const RECENT_EDGES: u64 = 112;
/// About the most memory for them, which is enough for all of them if 20,000 symbols trade.
const RECENT_BYTES: usize = 192 << 20;
/// The most edges remembered in memory that [was lent](View::lend_to_quotes): two minutes more.
const MAX_EDGES: u64 = RECENT_EDGES + 1200;

/// The quotes and movers of one edge, which this node has derived and the exchange has signed.
pub struct Quotes {
    pub(crate) sheet: Arc<Sheet>,
    tree: SaltedTree,
    stint: Stint,
    /// By [`attestation::KINDS`].
    signed: [SignedStatement; 3],
}

impl Quotes {
    /// The edge.
    #[inline]
    pub fn edge(&self) -> u64 {
        self.sheet.edge
    }

    /// That of the edge's epoch.
    #[inline]
    pub fn stint(&self) -> &Stint {
        &self.stint
    }

    /// The statement with the salt, with the movers, or with both. Asked for neither, it gives the first.
    #[inline]
    pub fn signed(&self, salt: bool, movers: bool) -> &SignedStatement {
        &self.signed[usize::from(movers) << usize::from(salt)]
    }

    /// The lane of `name` at this edge, or else that of the last name before it.
    pub fn cover(&self, name: &str) -> u32 {
        self.sheet.names.cover(name)
    }

    /// A lane's leaf, counted from the left, if the tree has one for it. It may differ at the next edge.
    #[inline]
    pub fn slot(&self, lane: u32) -> Option<u32> {
        self.sheet.slot(lane)
    }

    /// Whether it has one. In most markets that needs no look at the lane.
    #[inline]
    pub fn has_slot(&self, lane: u32) -> bool {
        if self.tree.slots() < MAX_SLOTS {
            (lane as usize) < self.tree.slots()
        } else {
            self.slot(lane).is_some()
        }
    }

    /// A lane's quote, if it has a slot.
    #[inline]
    pub fn quote(&self, lane: u32) -> Option<Quote<'_>> {
        self.sheet.quote(lane)
    }

    /// The totals in that.
    #[inline]
    pub fn totals(&self, lane: u32) -> Option<&Totals> {
        self.sheet.change_since(&self.sheet, lane).map(|([_, totals], _)| totals)
    }

    /// Appends the codes and the nodes of the paths to some `slots`, as a frame has them. The slots must rise, and there must
    /// be one. `put_leaf` appends the leaf of the slot with an index among them.
    #[inline]
    pub fn put_paths(
        &self,
        slots: &[u32],
        out: [&mut Vec<u8>; 2],
        put_leaf: impl FnMut(usize, &mut Vec<u8>),
    ) {
        self.tree.put_paths(slots, out, put_leaf);
    }

    /// Fetches the lowest siblings above a slot.
    #[inline]
    pub fn fetch_path(&self, slot: u32) {
        self.tree.fetch_path(slot);
    }
}

impl Unsalted {
    /// What is said of them under `head`, but for the salt.
    fn statement(&self, head: &Head) -> Statement {
        Statement {
            epoch: head.epoch,
            serial: head.serial,
            stint: [self.stint.first(), self.stint.resumed()],
            amended_at: self.sheet.logs.edge,
            standing: head.standing,
            salt: None,
            movers: Some(self.movers.clone()),
        }
    }

    fn salted(&self, head: &SignedHead, threads: Threads) -> (SaltedTree, Statement) {
        let salt = Salt::of(&head.signature);
        let statement = Statement { salt: Some(salt), ..self.statement(&head.head) };
        (SaltedTree::new(&salt, &self.digests, threads), statement)
    }

    fn served(&self, tree: SaltedTree, attestation: &Attestation) -> Quotes {
        Quotes { sheet: self.sheet.clone(), tree, stint: self.stint, signed: attestation.statements() }
    }

    /// About what one thread takes to hash their tree.
    pub fn salting_micros(&self) -> usize {
        SaltedTree::micros(self.digests.len())
    }

    /// Signs them for the epoch that has this `head`.
    pub fn sign(
        &self,
        feed: &Feed,
        head: &SignedHead,
        signer: &Signer,
        threads: Threads,
    ) -> (Quotes, Attestation) {
        let (tree, statement) = self.salted(head, threads);
        let attestation = Attestation::sign(feed, statement, self.stint, tree.root, signer);
        (self.served(tree, &attestation), attestation)
    }

    /// They as they may be served, if an `attestation` that has been [checked](Attestation::check) is of just these.
    pub fn check(&self, head: &SignedHead, attestation: &Attestation) -> Option<Quotes> {
        let (tree, statement) = self.salted(head, Threads::NONE);
        attestation.is_of(&statement, &self.stint, &tree.root).then(|| self.served(tree, attestation))
    }
}

/// What became of the quotes of a view's newest epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Quoting {
    /// They may be served.
    Served,
    /// The epoch came without an [`Attestation`].
    #[default]
    Unsigned,
    /// This node has not yet followed enough epochs to derive them.
    Underived,
    /// This node has derived others than the exchange has signed, or than its members have agreed on.
    Differing,
}

/// What a view remembers of quotes.
#[derive(Clone, Default)]
pub(crate) struct Quoted {
    pub outcome: Quoting,
    /// Those of its own edge, on which the next are built.
    pub newest: Option<Arc<Unsalted>>,
    /// By rising edge.
    served: VecDeque<Arc<Quotes>>,
    /// The key and the stint of its newest epoch.
    signer: (u32, Stint),
    bytes: usize,
    /// Shared with the views that follow.
    lent_bytes: Arc<AtomicUsize>,
}

impl Quoted {
    /// Moves on to the edge after `head`, which is of this `stint`.
    pub fn push(
        &mut self,
        head: &SignedHead,
        stint: Stint,
        derived: Option<Arc<Unsalted>>,
        quotes: Result<Quotes, Quoting>,
    ) {
        (self.newest, self.outcome) = (derived, *quotes.as_ref().err().unwrap_or(&Quoting::Served));
        let bytes = |quotes: &Quotes| quotes.sheet.memory_bytes() + quotes.tree.memory_bytes();
        self.bytes += quotes.as_ref().map_or(0, bytes);
        self.served.extend(quotes.map(Arc::new));
        self.signer = (head.head.serial, stint);
        let limits = [(RECENT_EDGES, RECENT_BYTES), (MAX_EDGES, self.lent_bytes.load(Relaxed))];
        let fits = |old: &Quotes, bytes| {
            limits.iter().any(|(edges, most)| old.edge() + edges > head.head.epoch.0 + 1 && bytes <= *most)
        };
        while let Some(old) = self.served.pop_front_if(|old| !fits(old, self.bytes)) {
            self.bytes -= bytes(&old);
        }
    }
}

impl View {
    /// The quotes of one of the last edges, if they may be served. They must have the newest key and stint, since a
    /// subscriber that has met those refuses older ones.
    #[inline]
    pub fn quotes(&self, edge: u64) -> Option<&Quotes> {
        self.held_quotes(edge).filter(|it| (it.signed[0].statement.serial, it.stint) == self.quoted.signer)
    }

    /// The same whoever signed them, for an update that builds on them.
    #[inline]
    pub fn held_quotes(&self, edge: u64) -> Option<&Quotes> {
        let served = &self.quoted.served;
        let age = usize::try_from(served.back()?.edge().checked_sub(edge)?).ok()?;
        // Only edges without quotes make it lie later than its age says.
        let later = served.range(served.len().saturating_sub(age + 1)..);
        later.map(|it| &**it).find(|it| it.edge() >= edge).filter(|it| it.edge() == edge)
    }

    /// Lets the views that follow remember older quotes in about so much memory, for long catch-ups. A smaller figure changes
    /// nothing, since a relay has fewest subscribers just before a crowd returns.
    pub fn lend_to_quotes(&self, bytes: usize) {
        self.quoted.lent_bytes.fetch_max(bytes, Relaxed);
    }

    /// What became of those of the newest epoch.
    pub fn quoting(&self) -> Quoting {
        self.quoted.outcome
    }
}

//! What a subscription holds of its lanes at the edge that it knows, and how quotes and movers move that on.

use crate::kind::Naming;
use crate::proof::movers::{Drift, Fingerprint, Movers};
use crate::proof::pass::Pass;
use crate::proof::quoted::entered;
use crate::verify::{Finding, Found, Lane, Lanes, Quoted, Restored};
use crate::{Epoch, Fetch, Rejection, Symbol};

#[derive(Clone, Debug, Default)]
pub(super) enum Held {
    /// The last update was signed for a later edge, or there has been none.
    #[default]
    Nothing,
    /// Leaves of the directory.
    Leaves(Lanes),
    /// For each name of the query, the lane that covers it. Quotes give no chain and no digest.
    Quotes(Vec<Lane>, Naming),
    /// For each name, what its last price lies within. Each has a lane of its own.
    Drifts(Vec<Drift>, Naming),
}

impl Held {
    /// Those on which an update by the directory can build.
    #[inline]
    pub fn leaves(&self) -> Option<&Lanes> {
        if let Self::Leaves(leaves) = self { Some(leaves) } else { None }
    }

    /// The lane that covers `name`, which has this `index` among the query's.
    #[inline]
    pub fn lane(&self, index: usize, name: &str) -> Option<&Lane> {
        match self {
            Self::Leaves(Lanes { lanes, .. }) => {
                lanes[..lanes.partition_point(|lane| *lane.name <= *name)].last()
            }
            Self::Quotes(lanes, _) => lanes.get(index),
            Self::Nothing | Self::Drifts(..) => None,
        }
    }

    /// How to read its lanes' names. Only the directory gives a name its own lane, so only that can change it.
    #[inline]
    pub fn naming(&self) -> Naming {
        match self {
            Self::Nothing => Naming::default(),
            Self::Leaves(leaves) => leaves.naming(),
            Self::Quotes(_, naming) | Self::Drifts(_, naming) => *naming,
        }
    }

    /// What has entered the lanes of `names` in the epochs of `pass`, and what is held after that, by quotes whose root has
    /// verified.
    pub fn by_quotes<'a>(
        &self,
        (pass, names): (&Pass<'_>, &'a [Symbol]),
        frame: &Quoted,
        quotes: &Restored,
    ) -> Result<(Vec<Finding<'a>>, Self), Rejection> {
        let (mut findings, mut lanes) = (Vec::with_capacity(names.len()), Vec::with_capacity(names.len()));
        let naming = self.naming();
        for (index, name) in names.iter().enumerate() {
            let leaf = quotes.covering(name).ok_or(Rejection::Shape("a lane has no quote"))?;
            let (before, is_listed) = (self.lane(index, name), leaf.name == *name);
            lanes.push(leaf.lane());
            if is_listed != before.is_none_or(|before| before.name == *name) {
                return Err(Rejection::Shape("a quote stands in for a symbol's first trades"));
            } else if is_listed && pass.scope.wants(name, naming) {
                match entered(pass, before.map(|before| &before.totals), &frame.quote(leaf)) {
                    Some(stats) if stats.is_empty() => {}
                    Some(stats) => findings.push(Finding {
                        symbol: name,
                        epochs: pass.epochs(),
                        found: Found::Stats(stats, None),
                    }),
                    // Its relay may have expected it to hold the totals.
                    None if before.is_none() => return Err(unheld(pass)),
                    None => return Err(Rejection::Shape("a quote does not show what has entered")),
                }
            }
        }
        Ok((findings, Self::Quotes(lanes, naming)))
    }

    /// What is held after the epochs of `pass`, if signed `movers` show that no trade of `names` in them matches.
    pub fn by_movers(
        &self,
        (pass, names): (&Pass<'_>, &[Symbol]),
        movers: &Movers,
    ) -> Result<Self, Rejection> {
        let advanced = |drift: &Drift| drift.advanced(pass.to(), movers, &pass.plan.filter);
        let exact = |(index, name): (usize, &Symbol)| {
            let lane =
                self.lane(index, name).filter(|lane| lane.name == *name && lane.totals.sums.count > 0)?;
            advanced(&Drift::at(Fingerprint::of(name), pass.epochs().start, lane.totals.close))
        };
        let drifts: Option<_> = match self {
            Self::Drifts(drifts, _) => drifts.iter().map(advanced).collect(),
            _ => names.iter().enumerate().map(exact).collect(),
        };
        // Its relay may have started from the price at another edge, which lay further from the filter.
        drifts.map(|drifts| Self::Drifts(drifts, self.naming())).ok_or(unheld(pass))
    }

    /// See [`Fetch`].
    #[inline]
    pub fn fetch_ahead<F: Fetch>(&self, depth: u8) {
        let (lanes, siblings) = match self {
            Self::Nothing => return,
            Self::Leaves(Lanes { lanes, siblings }) => (lanes, &siblings[..]),
            Self::Quotes(lanes, _) => (lanes, &[][..]),
            Self::Drifts(drifts, _) => return F::all(drifts),
        };
        if depth == 0 {
            F::all(lanes);
            F::all(siblings);
        } else {
            lanes.iter().flat_map(|lane| [&lane.name, &lane.next]).for_each(|name| F::all(name.as_bytes()));
        }
    }
}

/// For an update that builds on more than is held. Two honest relays may bring a subscriber to one edge differently.
fn unheld(pass: &Pass<'_>) -> Rejection {
    let from = Epoch(pass.epochs().start);
    Rejection::OutOfPlace { expected: from, got: from }
}

//! The window of an aggregate, held as stats for each lane.

use std::collections::BTreeMap;
use std::ops::Range;

use super::pieces::{Piece, Pieces, append};
use crate::advance::Advance;
use crate::answer::Group;
use crate::codec::Reader;
use crate::kind::Naming;
use crate::proof::bars::{COLUMNS, read_columns};
use crate::proof::leaf::read_leaf;
use crate::proof::pass::Pass;
use crate::proof::plan::Plan;
use crate::proof::stats::{Mark, Stats};
use crate::verify::{Finding, Found, Walk};
use crate::{Fetch, Format, Rejection, Seq, Symbol};

#[derive(Clone, Debug, Default)]
pub(super) struct AggregateWindow {
    /// By the lane's name.
    lanes: BTreeMap<Symbol, Share>,
}

#[derive(Clone, Debug, Default)]
struct Share {
    pieces: Pieces,
    /// The last trade that entered, and the last that left.
    lasts: [Mark; 2],
}

/// A held node and its verified parts.
type Split = (Symbol, Range<u64>, Vec<Piece>);

impl AggregateWindow {
    /// Takes what the lanes have shown, and `reader` at the leaving edge. Returns the rows of each result.
    pub fn apply<'a>(
        &mut self,
        advance: &Advance<'a>,
        findings: Vec<Finding<'a>>,
        mut reader: Reader<'a>,
    ) -> Result<Vec<Vec<Group>>, Rejection> {
        let mut entered = Vec::new();
        read_pieces(&advance.entering(), advance.naming, findings, |name, piece| {
            entered.push((name, piece))
        })?;
        if advance.plan.looks_back && !advance.starts_window() {
            // A relay cannot tell that the update before has brought these.
            entered.retain(|(_, piece)| piece.epochs.end > advance.from);
        }
        let splits = self.verified_splits(advance, &mut reader)?;
        reader.finish()?;

        // All is verified, and nothing below fails.
        for (name, epochs, parts) in splits {
            self.lane(&name).pieces.split(&epochs, parts);
        }
        Ok(self.slide(advance, entered))
    }

    /// Checks the openings of the held nodes that this update cuts, by symbol and then by time.
    fn verified_splits<'a>(
        &self,
        advance: &Advance<'a>,
        reader: &mut Reader<'a>,
    ) -> Result<Vec<Split>, Rejection> {
        let Advance { plan, schedule, from, to, .. } = *advance;
        let mut splits = Vec::new();
        let Some(mut pass) = Pass::leaving(plan, schedule, from, to) else { return Ok(splits) };
        if advance.format == Format::One {
            pass.columns = plan.columns;
        }
        // No held node is longer than a window.
        let reach = schedule.horizon(to) + pass.lead(schedule.window);
        for (name, lane) in &self.lanes {
            for (epochs, digest) in lane.pieces.held_before(reach).filter(|(epochs, _)| pass.has_cut(epochs))
            {
                let mut rest = reader.clone();
                let ((), findings) = Walk::proven(pass, 1, &mut rest, |walk| {
                    walk.naming = advance.naming;
                    if walk.subtree(name, epochs.clone(), 0)? == *digest {
                        Ok(())
                    } else {
                        Err(Rejection::WrongRoot)
                    }
                })?;
                let mut parts = Vec::new();
                read_pieces(&pass, advance.naming, findings, |_, piece| {
                    append(&mut parts, piece, |edge| schedule.next_start(edge))
                })?;
                splits.push((name.clone(), epochs.clone(), parts));
                reader.take(reader.rest().len() - rest.rest().len())?;
            }
        }
        Ok(splits)
    }

    /// Adds the pieces in the order of time, stopping at each end of a window to take its rows.
    fn slide(&mut self, advance: &Advance<'_>, mut entered: Vec<(&str, Piece)>) -> Vec<Vec<Group>> {
        let (schedule, renews) = (advance.schedule, advance.renewal().is_some());
        if schedule.next_end(advance.from) < advance.to {
            entered.sort_by_key(|(_, piece)| piece.epochs.start);
        }
        let mut entered = entered.into_iter().peekable();
        let mut add_before = |window: &mut Self, edge: u64| {
            while let Some((name, piece)) = entered.next_if(|(_, piece)| piece.epochs.start < edge) {
                let lane = window.lane(name);
                lane.lasts[0] = piece.stats.close;
                lane.pieces.push(piece, |edge| {
                    if renews && edge >= schedule.first { u64::MAX } else { advance.next_start(edge) }
                });
            }
        };
        let mut results = Vec::new();
        for end in advance.ends() {
            add_before(self, end);
            if end == schedule.first {
                self.lanes.values_mut().for_each(|lane| lane.pieces.turn_over());
            }
            results.push(self.rows(advance.plan, advance.naming, advance.start_of(end)));
        }
        add_before(self, u64::MAX);
        results
    }

    /// Slides to `start`, and forgets the lanes that no longer matter.
    fn rows(&mut self, plan: &Plan, naming: Naming, start: u64) -> Vec<Group> {
        let (has_groups, mut rows) = (plan.grouped || plan.by_kind, Vec::new());
        let mut total = Group { lane: None, stats: Stats::EMPTY, lasts: Default::default() };
        self.lanes.retain(|name, Share { pieces, lasts }| {
            let mut stats = pieces.slide(start, &mut lasts[1]);
            if plan.uses_totals() {
                stats.close.price = lasts[0].price;
            }
            if !has_groups {
                total.merge(&Group { lane: None, stats, lasts: *lasts });
            } else if plan.looks_back || !stats.is_empty() {
                rows.push(Group { lane: Some(name.clone()), stats, lasts: *lasts });
            }
            plan.looks_back || !pieces.is_empty()
        });
        if !has_groups {
            return vec![total];
        } else if plan.markets.len() > 1 || !plan.grouped {
            let order = |one: &Group, other: &Group| {
                let [one, other] =
                    [one, other].map(|row| plan.row_key(row.lane.as_deref().unwrap_or_default(), naming));
                one.cmp(&other)
            };
            rows.sort_by(order);
            rows.dedup_by(|later, row| order(later, row).is_eq().then(|| row.merge(later)).is_some());
        }
        rows
    }

    #[inline]
    pub fn fetch_ahead<F: Fetch>(&self, depth: u8) {
        for (name, lane) in &self.lanes {
            if depth == 0 {
                F::one(name);
                F::one(lane);
            } else {
                F::all(name.as_bytes());
                lane.pieces.fetch_ahead::<F>();
            }
        }
    }

    fn lane(&mut self, name: &str) -> &mut Share {
        if !self.lanes.contains_key(name) {
            self.lanes.insert(name.into(), Share::default());
        }
        self.lanes.get_mut(name).expect("just inserted")
    }
}

/// Passes on verified findings as pieces, each with the name of the lane that it is kept under.
fn read_pieces<'a>(
    pass: &Pass<'_>,
    naming: Naming,
    findings: Vec<Finding<'a>>,
    mut each: impl FnMut(&'a str, Piece),
) -> Result<(), Rejection> {
    let pooled = pass.scope.is_market() && !pass.plan.grouped;
    let mut each = |name, mut piece: Piece| {
        if pass.plan.uses_bars && pass.plan.columns < COLUMNS {
            // Columns came without sequence numbers. No two pieces of a lane share an epoch, so epochs will do.
            (piece.stats.open.seq, piece.stats.close.seq) = (Seq(piece.epochs.start), Seq(piece.epochs.end));
        }
        each(name, piece);
    };
    for Finding { symbol, epochs, found } in findings {
        let name = if pooled { naming.market_of(symbol) } else { symbol };
        match found {
            Found::Stats(stats, held) => each(name, Piece { epochs, stats, held: held.map(Box::new) }),
            Found::Columns(labels) => read_columns(labels, |offset, stats| {
                let epoch = epochs.start + offset;
                if pass.reads_bar(epoch) {
                    each(name, Piece { epochs: epoch..epoch + 1, stats: *stats, held: None });
                }
            })?,
            Found::Leaf(label) => {
                let mut stats = Stats::EMPTY;
                read_leaf(label, |entry| {
                    if pass.plan.filter.matches(entry.price, entry.qty, entry.side) {
                        stats.merge(&entry.stats());
                    }
                })?;
                if !stats.is_empty() {
                    each(name, Piece { epochs, stats, held: None });
                }
            }
        }
    }
    Ok(())
}

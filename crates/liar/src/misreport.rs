//! Lies about busts and corrections.

use std::collections::BTreeMap;
use std::ops::Range;

use tickproof_core::proof::plan::Plan;
use tickproof_core::{Amendment, Epoch, Qty, Trade};
use tickproof_forest::{PAGE_EPOCHS, Restater, View};

use crate::Mode;

/// By epoch, the amendments that a doctored feed has in the place of the signed ones.
pub(crate) type Misreported = BTreeMap<u64, Vec<Amendment>>;

/// What a liar does with an amendment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Misreport {
    /// Leaves it out.
    Hide,
    /// Moves it to the end of the next page.
    Delay,
    /// Busts a trade that the exchange has not.
    Invent,
    /// Tells of it twice.
    Repeat,
    /// Gives the trade another quantity than it does.
    Change,
}

impl Misreport {
    /// Every one.
    pub const ALL: [Self; 5] = [Self::Hide, Self::Delay, Self::Invent, Self::Repeat, Self::Change];

    /// Those that do to an amendment what the mode does to a trade.
    pub(crate) fn of(mode: Mode) -> &'static [Self] {
        match mode {
            Mode::Drop => &[Self::Hide, Self::Delay],
            Mode::Forge => &[Self::Invent, Self::Repeat],
            Mode::Alter => &[Self::Change],
            _ => &[],
        }
    }

    /// Misreports an amendment that concerns the query, at a page's end among `epochs`, if there can be one.
    pub(crate) fn edit(
        self,
        view: &View,
        plan: &Plan,
        epochs: Range<u64>,
        all: &mut Misreported,
    ) -> Option<()> {
        let concerns = |trade: &Trade| {
            plan.filter.matches(trade.price, trade.qty, trade.side)
                && plan.symbols.as_ref().map_or(plan.markets.contains(&trade.kind.lane("").into()), |lanes| {
                    lanes.contains(&trade.kind.lane(&trade.symbol).into())
                })
        };
        let body = |epoch| Some(view.epoch(Epoch(epoch)).ok()?.body.clone());
        epochs.filter(|epoch| (epoch + 1).is_multiple_of(PAGE_EPOCHS)).find_map(|epoch| {
            let signed = body(epoch)?;
            let mut listed = all.get(&epoch).cloned().unwrap_or_else(|| signed.amendments());
            match (self, listed.iter().position(|amendment| concerns(&amendment.was))) {
                (Self::Invent, _) => {
                    let seq = signed.trades(view.feed(), Epoch(epoch)).into_iter().find(concerns)?.seq;
                    listed.extend(
                        Restater::new(view.feed(), Epoch(epoch), &signed, |it| it == seq)
                            .amend(seq, None, ""),
                    );
                }
                (_, None) => return None,
                (Self::Hide, Some(at)) => drop(listed.remove(at)),
                (Self::Delay, Some(at)) => {
                    let later =
                        || body(epoch + PAGE_EPOCHS).map(|body| body.amendments()).unwrap_or_default();
                    all.entry(epoch + PAGE_EPOCHS).or_insert_with(later).insert(0, listed.remove(at));
                }
                (Self::Repeat, Some(at)) => listed.push(listed[at].clone()),
                (Self::Change, Some(at)) => {
                    let (price, Qty(qty)) =
                        listed[at].now.unwrap_or((listed[at].was.price, listed[at].was.qty));
                    listed[at].now = Some((price, Qty(qty.wrapping_add(1_000_000_000))));
                }
            }
            all.insert(epoch, listed);
            Some(())
        })
    }
}

//! Whether a prefix is proven by its own lanes or by the whole board. See `journal/prefixes-and-parts.md`.

use std::sync::Arc;

use tickproof_core::proof::plan::Plan;
use tickproof_core::proof::table::SPARE_ROWS;
use tickproof_core::query::MAX_NAMED_LANES;

use super::Stream;
use super::quiet::MAX_LANES;
use crate::View;

/// How a stream is proven. See [`Cursor::by_board`](tickproof_core::Cursor::by_board).
#[derive(Clone, Debug)]
pub(super) enum Route {
    /// Its query leaves no choice.
    Fixed,
    /// Its next update chooses.
    Open,
    Lanes,
    /// The stream has the board's plan, and this is the query's own.
    Board(Arc<Plan>),
}

impl Route {
    #[inline]
    pub fn by_board(&self) -> Option<bool> {
        match self {
            Self::Fixed | Self::Open => None,
            Self::Lanes => Some(false),
            Self::Board(_) => Some(true),
        }
    }
}

impl Stream {
    /// For a stream that has its query's own plan.
    pub(super) fn take_route(&mut self, by_board: Option<bool>) {
        self.route = match (self.plan.board(), by_board) {
            (None, _) => Route::Fixed,
            (Some(_), None) => Route::Open,
            (Some(_), Some(false)) => Route::Lanes,
            (Some(board), Some(true)) => {
                self.lanes = Default::default();
                Route::Board(std::mem::replace(&mut self.plan, board).into())
            }
        };
    }

    /// Takes the route that is likely to need fewer bytes, if the choice is open.
    #[inline]
    pub(super) fn choose_route(&mut self, view: &View) {
        if matches!(self.route, Route::Open) {
            self.take_route(Some(self.prefers_board(view)));
        }
    }

    #[cold]
    fn prefers_board(&self, view: &View) -> bool {
        let (plan, state) = (&self.plan, &view.state);
        let break_even = plan.lanes_worth_board(state.lanes());
        // Only a search of its own lanes can find that a result is unchanged.
        let most = if plan.stride > plan.step { break_even.max(MAX_LANES) } else { break_even };
        let prefixes = plan.symbols.as_deref().unwrap_or_default();
        let has_over =
            |lanes| prefixes.iter().flat_map(|prefix| state.names.with_prefix(prefix)).nth(lanes).is_some();
        // Tables that look back must have one era, so the market needs room to grow, unless there is no other way.
        let has_tables =
            self.known >= state.market.upgraded && (!plan.looks_back || state.market.open.era == 0);
        let has_room = !plan.looks_back || state.lanes() <= SPARE_ROWS / 2;
        has_tables && has_over(if has_room { most.min(MAX_NAMED_LANES) } else { MAX_NAMED_LANES })
    }

    /// Finds the lanes of its prefix, if it has one. Until then its [estimate](Self::estimate) is that of the widest.
    pub fn look_up_prefix(&mut self, view: &View) {
        if self.plan.is_prefix {
            self.lanes.resolve(&view.state, &self.plan);
        }
    }
}

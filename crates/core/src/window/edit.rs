//! Makes the first window of a `SINCE` list from two parts: the lanes that another list already has, and the rest.
//!
//! Such a window is held lane by lane, and nothing of it depends on the other lanes or on where its proofs began.

use super::aggregate::AggregateWindow;
use super::held::Held;
use super::{Subscription, Window};
use crate::proof::bars::COLUMNS;
use crate::proof::plan::Plan;
use crate::verify::{Lane, Lanes};
use crate::{Answer, Content, Epoch, Query, Symbol};

impl Subscription {
    fn names(&self) -> &[Symbol] {
        self.plan.symbols.as_deref().unwrap_or_default()
    }

    /// Whether its window can be divided and joined. Each of its lanes' names is then a symbol. A row that puts several
    /// lanes' trades in order needs their sequence numbers, which a part of one symbol is not sent.
    fn is_divisible(&self) -> bool {
        let plan = &self.plan;
        let is_by_lane = plan.uses_bars && plan.columns < COLUMNS && !plan.names_kinds();
        plan.takes_quotes() && plan.grows && is_by_lane && self.timetable.is_none()
    }

    /// Those of its symbols whose windows `donor` holds, if it has yet to begin and its `query` differs from the
    /// donor's only in symbols.
    pub(crate) fn shared_with(&self, query: &Query, donor: &Self) -> Vec<Symbol> {
        let with_their_symbols = || Query { symbols: Some(donor.names().to_vec()), ..query.clone() };
        let fits = self.is_divisible()
            && donor.is_divisible()
            && donor.known < self.schedule.first
            && donor.schedule.last_end(donor.known) == Some(donor.known)
            && Plan::new(&self.feed, &with_their_symbols()).is_ok_and(|plan| plan == donor.plan);
        let is_held = |name: &&Symbol| fits && donor.lane_of(name).is_some();
        self.names().iter().filter(is_held).cloned().collect()
    }

    fn lane_of(&self, name: &Symbol) -> Option<&Lane> {
        self.held_lane(self.names().binary_search(name).ok()?)
    }

    /// A new subscription to some [shared](Self::shared_with) symbols, as if it had just had its first result. That must be
    /// for the donor's last window.
    pub(crate) fn borrowing(mut self, donor: &Self) -> Option<Self> {
        let Window::Aggregate(window) = &donor.window else { return None };
        let start = donor.periods.as_ref()?.first_start(&self.schedule);
        let lanes = self.names().iter().map(|name| donor.lane_of(name).cloned()).collect::<Option<_>>()?;
        if (self.known, self.schedule.first) != (start, donor.known) {
            return None;
        }
        let mut window = window.clone();
        window.retain(|lane| self.names().binary_search_by(|name| (**name).cmp(lane)).is_ok());
        (self.window, self.held) = (Window::Aggregate(window), Held::Quotes(lanes, donor.held.naming()));
        (self.known, self.format, self.history) = (donor.known, donor.format, donor.history.clone());
        Some(self)
    }

    /// Those of its symbols that have never traded, if it holds their lanes.
    pub(crate) fn unlisted(&self) -> Option<Vec<Symbol>> {
        let lanes = self.names().iter().map(|name| self.lane_of(name).cloned()).collect::<Option<_>>()?;
        Some(Lanes { lanes, siblings: Vec::new() }.never_traded(self.names()).into())
    }

    /// Takes its first window from `parts`, each with its last result, and returns its own first. It changes nothing unless
    /// they divide its symbols, stand at the end of that very window, and are of one history.
    pub(crate) fn join(&mut self, parts: Vec<(Self, Answer)>) -> Option<Answer> {
        let (end, (some, theirs)) = (self.schedule.first, parts.first()?);
        let start_ns = self.feed.start_ns(Epoch(self.periods.as_ref()?.first_start(&self.schedule)));
        let fits = |(part, answer): &(Self, Answer)| {
            (part.known, answer.epoch().0 + 1, answer.start_ns()) == (end, end, start_ns)
                && (part.stint(), part.timeline(), answer.sources)
                    == (some.stint(), some.timeline(), theirs.sources)
        };
        let mut names = Vec::from_iter(parts.iter().flat_map(|(part, _)| part.names().iter().cloned()));
        names.sort_unstable();
        if self.known >= end || self.timeline().is_some() || !parts.iter().all(fits) || names != self.names()
        {
            return None;
        }

        let (stint, sources, naming) = (some.stint()?, theirs.sources, some.held.naming());
        let lane = |name| parts.iter().find_map(|(part, _)| part.lane_of(name)).cloned();
        let held = names
            .iter()
            .map(lane)
            .collect::<Option<_>>()
            .map_or(Held::Nothing, |it| Held::Quotes(it, naming));
        let serial = parts.iter().map(|(_, answer)| answer.mark().era().0).max()?;
        let (mut whole, mut restated) = (AggregateWindow::default(), Vec::new());
        for (part, answer) in parts {
            let (Window::Aggregate(window), Content::Rows(rows)) = (part.window, answer.content()) else {
                return None;
            };
            whole.absorb(window);
            restated.extend_from_slice(rows.restated());
        }
        restated.sort_unstable();
        let mut answer = self.begin_with(whole, restated, held, (serial, stint))?;
        answer.sources = sources;
        Some(answer)
    }
}

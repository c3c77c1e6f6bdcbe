//! Well-formed false updates, made by the real prover over a doctored copy of the feed.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use rand::prelude::*;
use tickproof_core::evidence::Evidence;
use tickproof_core::proof::plan::Plan;
use tickproof_core::query::Filter;
use tickproof_core::{
    Cursor, Epoch, Feed, PublicKey, Qty, RootKey, Seq, Side, Signer, Symbol, Trade, TradeKind,
};
use tickproof_forest::{Batch, PAGE_EPOCHS, Packing, Prover, Stream, View};

use crate::graft::{graft, proof_of, splice};
use crate::misreport::Misreported;
use crate::quoted::split_quoted;
use crate::{Misreport, Mode};

/// Views kept to fork from, and so the most epochs that a lie reaches back.
const KEPT_VIEWS: usize = 64;
/// Lies reach back no further once this many trades must be indexed again, since live updates wait for the fork.
const MAX_REINDEXED_TRADES: usize = 25_000;

/// The update that a subscriber is due, and how to falsify it.
#[derive(Clone, Debug)]
pub struct Victim {
    /// [`Mode::Drop`], [`Mode::Forge`], [`Mode::Alter`] or [`Mode::Swap`].
    pub mode: Mode,
    /// The query's id on its connection.
    pub id: u32,
    /// The query.
    pub plan: Arc<Plan>,
    /// Where the update starts.
    pub cursor: Cursor,
    /// Where the honest update ends.
    pub to: Epoch,
}

/// Doctors the recent past of one feed.
pub struct Doctor {
    /// The newest last.
    views: VecDeque<Arc<View>>,
    /// The trades of the epochs that lies last reached back to.
    recent: BTreeMap<u64, Recent>,
    prover: Prover,
    rng: StdRng,
}

struct Recent {
    trades: Vec<Trade>,
    /// Positions in `trades`.
    by_lane: foldhash::HashMap<Symbol, Vec<usize>>,
}

/// What to put in the place of a trade, by its epoch and position. Past the last position are inventions.
type Edits = BTreeMap<(u64, usize), Option<Trade>>;

impl Doctor {
    /// Has seen no view yet.
    pub fn new(seed: u64) -> Self {
        let rng = StdRng::seed_from_u64(seed);
        Self { views: VecDeque::new(), recent: BTreeMap::new(), prover: Prover::default(), rng }
    }

    /// Notes the relay's newest view. Some may be missed.
    pub fn observe(&mut self, view: Arc<View>) {
        if self.views.back().is_none_or(|last| last.end() < view.end()) {
            self.views.push_back(view);
            self.views.drain(..self.views.len().saturating_sub(KEPT_VIEWS));
        }
    }

    /// For each victim, the frames of a lie: a delegation and a bundle. All share one fork.
    ///
    /// `None` means that there is no chance, such as no trade to drop.
    pub fn lies(&mut self, victims: &[Victim]) -> Vec<Option<Vec<u8>>> {
        self.lies_by(victims, None)
    }

    /// The same for one lie about an amendment.
    pub fn misreport(&mut self, victim: &Victim, how: Misreport) -> Option<Vec<u8>> {
        self.lies_by(std::slice::from_ref(victim), Some(how)).remove(0)
    }

    /// Unless it is told `how`, it lies about an amendment if the feed has any and it can, and otherwise about a trade.
    fn lies_by(&mut self, victims: &[Victim], how: Option<Misreport>) -> Vec<Option<Vec<u8>>> {
        let Some(genuine) = self.views.back().cloned() else { return vec![None; victims.len()] };
        let doctored = victims.iter().filter(|victim| victim.mode != Mode::Swap);
        let reach = self.recall(&genuine, doctored.map(|victim| victim.cursor.known).min());
        let (mut edits, mut misreported) = (Edits::new(), Misreported::new());
        let edit = |victim: &Victim| {
            let drawn = how.or_else(|| {
                genuine.amended_at().and_then(|_| Misreport::of(victim.mode).choose(&mut self.rng).copied())
            });
            let epochs = reach.start.max(victim.cursor.known.0)..reach.end.min(victim.to.0);
            drawn.and_then(|drawn| drawn.edit(&genuine, &victim.plan, epochs, &mut misreported)).is_some()
                || how.is_none() && self.edit(victim, &reach, &mut edits).is_some()
        };
        let edited: Vec<bool> = victims.iter().map(edit).collect();
        let fork = self.fork(&genuine, &edits, misreported);
        let lie = |(victim, edited): (&Victim, bool)| {
            let honest = self.prove(&genuine, victim, &victim.plan)?;
            let is_false = |lie: &Vec<u8>| proof_of(lie) != proof_of(&honest);
            let lie = if victim.mode == Mode::Swap {
                other_queries(&victim.plan)
                    .iter()
                    .find_map(|plan| self.prove(&genuine, victim, plan).filter(is_false))?
            } else {
                self.prove(fork.as_ref().filter(|_| edited)?, victim, &victim.plan).filter(is_false)?
            };
            // Under the genuine signature the root gives it away, and under the fork's own, the key.
            let mut frames = Vec::new();
            Evidence::Delegation(genuine.latest()?.delegation).encode(&mut frames);
            let is_alike = |one: &[u8], other: &[u8]| {
                let [one, other] = [one, other].map(|it| split_quoted(it).map(|(_, paths)| paths.is_empty()));
                one == other
            };
            let is_grafted =
                victim.mode == Mode::Swap || self.rng.random_bool(0.75) && is_alike(&honest, &lie);
            let spliced = splice(proof_of(&honest)?, proof_of(&lie)?)
                .filter(|_| victim.mode != Mode::Swap && self.rng.random_bool(0.5));
            frames.extend(if is_grafted {
                graft(&honest, spliced.as_deref().or(proof_of(&lie))?)?
            } else {
                lie
            });
            Some(frames)
        };
        victims.iter().zip(edited).map(lie).collect()
    }

    /// Decodes the newest epochs, back to `oldest` or as far as is affordable, and returns which those are.
    fn recall(&mut self, view: &View, oldest: Option<Epoch>) -> Range<u64> {
        let end = view.end().0;
        // A fork holds its last two finished pages, and reads older ones from the genuine feed's files.
        let in_memory = (end / PAGE_EPOCHS).saturating_sub(2) * PAGE_EPOCHS;
        let oldest = oldest.map_or(end, |oldest| oldest.max(self.views[0].end()).0.max(in_memory));
        let (mut start, mut trades) = (end, 0);
        while start > oldest && trades < MAX_REINDEXED_TRADES {
            let Some(recent) = self.recent.remove(&(start - 1)).or_else(|| Recent::read(view, start - 1))
            else {
                break;
            };
            (start, trades) = (start - 1, trades + recent.trades.len());
            self.recent.insert(start, recent);
        }
        self.recent = self.recent.split_off(&start);
        start..end
    }

    /// Adds an edit that the victim's update would show, if there can be one.
    fn edit(&mut self, victim: &Victim, reach: &Range<u64>, edits: &mut Edits) -> Option<()> {
        let Victim { plan, cursor, to: Epoch(to), .. } = victim;
        let mut epochs =
            reach.start.max(cursor.known.0).max(to.saturating_sub(plan.window))..reach.end.min(*to);
        if victim.mode == Mode::Forge {
            let epoch = epochs.next_back()?;
            let trade = invention(plan, self.views[0].feed().end_ns(Epoch(epoch)) - 1)?;
            edits.insert((epoch, usize::MAX - edits.len()), Some(trade));
            return Some(());
        }
        let (epoch, position) =
            epochs.rev().find_map(|epoch| Some((epoch, self.recent[&epoch].a_match(plan)?)))?;
        let mut trade = self.recent[&epoch].trades[position].clone();
        trade.price.0 = trade.price.0.saturating_add(self.rng.random_range(0..=1) * 10_000_000);
        trade.qty = Qty(trade.qty.0.wrapping_add(1_000_000_000));
        (victim.mode != Mode::Swap)
            .then(|| _ = edits.insert((epoch, position), (victim.mode == Mode::Alter).then_some(trade)))
    }

    /// The feed as it would be with `edits`, renumbered to hide them, and signed by the liar's own key.
    fn fork(&self, genuine: &View, edits: &Edits, mut misreported: Misreported) -> Option<View> {
        let first_edited = *edits.keys().map(|(epoch, _)| epoch).chain(misreported.keys()).min()?;
        let base = self.views.iter().rfind(|view| view.end().0 <= first_edited)?;
        let (feed, signer) = (genuine.feed(), impostor(genuine.feed(), genuine.latest()?.delegation.serial));
        let mut next = Seq(base.latest().map_or(0, |latest| latest.details.trade_count) + 1);
        let mut fork = base.fork();
        for epoch in base.end().0..genuine.end().0 {
            let signed = genuine.epoch(Epoch(epoch)).ok()?;
            let decode = || Cow::Owned(signed.body.trades(feed, Epoch(epoch)));
            let trades = self.recent.get(&epoch).map_or_else(decode, |recent| Cow::from(&recent.trades));
            let kept = trades.iter().enumerate().filter_map(|(position, trade)| {
                edits.get(&(epoch, position)).map_or(Some(trade), Option::as_ref)
            });
            let invented =
                edits.range((epoch, trades.len())..(epoch + 1, 0)).filter_map(|(_, trade)| trade.as_ref());
            let mut batch = Batch::new(next);
            kept.chain(invented)
                .for_each(|trade| batch.push_as(trade.kind, trade.time_ns, &trade.submission()));
            next.0 += batch.len() as u64;
            let amendments = misreported.remove(&epoch).unwrap_or_else(|| signed.body.amendments());
            let body = batch.index(feed, Epoch(epoch)).amending(&amendments);
            fork = fork.extend(body, vec![signed.details.nonces], &signer).ok()?;
        }
        Some(fork)
    }

    fn prove(&mut self, view: &View, victim: &Victim, plan: &Plan) -> Option<Vec<u8>> {
        let stream = Stream::new(plan.clone(), victim.cursor).ok()?;
        let (mut stream, mut frame) = (stream.reading_quotes(victim.cursor.is_quoted()), Vec::new());
        let packing = Packing { budget_bytes: 16 << 10, delegation: false };
        (self.prover.bundle(view, [(victim.id, &mut stream)], packing, &mut frame).updates > 0)
            .then_some(frame)
    }
}

impl Recent {
    fn read(view: &View, epoch: u64) -> Option<Self> {
        let trades = view.epoch(Epoch(epoch)).ok()?.body.trades(view.feed(), Epoch(epoch));
        let mut by_lane: foldhash::HashMap<Symbol, Vec<usize>> = Default::default();
        for (position, trade) in trades.iter().enumerate() {
            let lane = if trade.kind.is_regular() {
                trade.symbol.clone()
            } else {
                trade.kind.lane(&trade.symbol).into()
            };
            by_lane.entry(lane).or_default().push(position);
        }
        Some(Self { trades, by_lane })
    }

    /// The position of a trade that the query wants.
    fn a_match(&self, plan: &Plan) -> Option<usize> {
        let matches = |position: &usize| {
            let Trade { price, qty, side, kind, .. } = self.trades[*position];
            plan.filter.matches(price, qty, side)
                && plan.markets.iter().any(|market| **market == *kind.lane(""))
        };
        match &plan.symbols {
            Some(prefixes) if plan.is_prefix => {
                let lanes =
                    self.by_lane.iter().filter(|(lane, _)| prefixes.iter().any(|it| lane.starts_with(&**it)));
                lanes.filter_map(|(_, positions)| positions.iter().copied().find(matches)).min()
            }
            Some(symbols) => {
                symbols.iter().filter_map(|name| self.by_lane.get(name)).flatten().copied().find(matches)
            }
            None => (0..self.trades.len()).find(matches),
        }
    }
}

/// A trade that the query wants, unless it can want none.
fn invention(plan: &Plan, time_ns: u64) -> Option<Trade> {
    let Filter { price, qty, sides } = plan.filter;
    let (kind, symbol) = TradeKind::of_lane(plan.symbols.as_ref().unwrap_or(&plan.markets).first()?);
    Some(Trade {
        seq: Seq::default(),
        time_ns,
        symbol: if symbol.is_empty() { "COPPER" } else { symbol }.into(),
        kind,
        price: tickproof_core::Price(9_999_000_000_000).clamp(price.0, price.1),
        qty: Qty(1_000_000_000_000).clamp(qty.0, qty.1),
        side: Side::ALL.into_iter().rfind(|side| sides[*side as usize])?,
        reference: "".into(),
    })
}

/// Queries that differ little from `plan`, the likeliest to pass for it first.
fn other_queries(plan: &Plan) -> Vec<Plan> {
    let with = |symbols: Option<&str>| {
        let mut other = plan.clone();
        other.symbols = symbols.map(|symbol| [Symbol::from(symbol)].into());
        other.is_prefix &= symbols.is_some();
        other
    };
    // Idle lanes all have one proof, so that of a table may be the only other.
    let mut table = with(None);
    (table.filter, table.lists_trades, table.grouped, table.uses_bars) = (Filter::ALL, false, true, true);
    table.reads_turnover ^= true;
    let by_lanes = [Some("COPPER"), Some("~"), None].map(with).into_iter().filter(|_| !plan.uses_table());
    // The same symbols, with the regular trades in the place of another kind's.
    let mut regular = plan.clone();
    for lanes in regular.symbols.iter_mut().chain([&mut regular.markets]) {
        let symbols = BTreeSet::from_iter(lanes.iter().map(|lane| TradeKind::of_lane(lane).1));
        *lanes = symbols.into_iter().map(Symbol::from).collect();
    }
    Some(regular).filter(|regular| regular != plan).into_iter().chain(by_lanes).chain([table]).collect()
}

/// A key that the feed's root never delegated to, which claims a genuine key's serial.
fn impostor(feed: &Feed, serial: u32) -> Signer {
    let secret = [0x66; 32];
    let delegation =
        RootKey::new(&secret).delegate(feed, serial, PublicKey::of(&secret), Epoch(0), Epoch::MAX);
    Signer::new(&secret, delegation).expect("the delegation is for this secret")
}

#[cfg(test)]
mod tests {
    use tickproof_core::{Digest, Subscription};

    use super::*;

    /// The prover would read a board's amended symbols as prefixes, and stop at two that overlap.
    #[test]
    fn a_prefix_that_is_swapped_for_the_whole_market_is_no_prefix() {
        let root_key = RootKey::new(&[1; 32]).public();
        let feed = Feed { id: Digest::default(), root_key, genesis_ns: 0, epoch_ns: 100_000_000 };
        let query =
            "SELECT symbol, count FROM amended_trades WHERE symbol LIKE 'S%' GROUP BY symbol WINDOW 1s";
        let subscription = Subscription::new(&feed, &query.parse().unwrap(), Epoch(0)).unwrap();
        let mut markets = other_queries(subscription.plan());
        markets.retain(|plan| plan.symbols.is_none());
        assert!(!markets.is_empty() && markets.iter().all(|plan| !plan.is_prefix));
    }
}

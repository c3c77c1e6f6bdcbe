//! One thread's liar: which subscriptions it lies to, and how.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use rand::prelude::*;
use tickproof_core::evidence::split_frame;
use tickproof_core::proof::plan::Plan;
use tickproof_core::query::Filter;
use tickproof_core::{Cursor, Epoch};
use tickproof_delivery::relay::Declined;
use tickproof_forest::{Packing, Prover, Stream, View};
use tickproof_protocol::{Advice, REFUSALS, RelayList, Reply};
use tickproof_proving::Tamper;

use crate::graft::{graft, proof_of};
use crate::hiding::hide_lapses;
use crate::packing::false_packing;
use crate::quoted::{false_movers, false_quote};
use crate::stock::Stock;
use crate::{Mode, Orders, Victim};

/// How long each subscription is served honestly, so that the lie comes in mid-stream.
const HONEST_FOR: Duration = Duration::from_secs(1);
/// The same for the modes that fall silent as soon as they have won a subscriber.
const BAIT: Duration = Duration::from_millis(500);
/// How long after its last lie a subscription that comes back gets no new honest spell.
const RECALL: Duration = Duration::from_secs(60);
/// How far back its views reach, and so how late it can serve.
const MEMORY: Duration = Duration::from_secs(4);
/// [`Mode::Slip`] loses one part in this many of the time that passes.
const SLIP: u64 = 50;
/// Between the updates of [`Mode::Fitful`]: just too short for a subscriber to give up on a home that has an excuse.
const FIT: Duration = Duration::from_millis(1200);
/// A bundle of this budget fits a train.
const PACKING: Packing = Packing { budget_bytes: 16 << 10, delegation: false };
/// No subscriber has a query with this id.
const NOBODYS_ID: u32 = u32::MAX >> 1;

/// Makes a relay's thread lie as its [`Orders`] say.
pub struct Liar {
    orders: Arc<Orders>,
    /// The orders as of the newest view, and the end of the view at which they began.
    mode: Option<Mode>,
    since: Epoch,
    /// The newest last.
    views: VecDeque<Arc<View>>,
    first_list: Option<RelayList>,
    stock: Arc<Mutex<Stock>>,
    /// By [`Self::name`], when each subscription that was lied to first came, and when it was last lied to.
    deceived: foldhash::HashMap<u64, (Epoch, Epoch)>,
    /// Whether the replies that are about to leave are to say that the feed is late.
    owes_excuse: bool,
    prover: Prover,
    seed: u64,
    random: StdRng,
}

impl Liar {
    /// It has seen no view yet.
    pub fn new(orders: Arc<Orders>, seed: u64) -> Self {
        Self {
            orders,
            mode: None,
            since: Epoch(0),
            views: VecDeque::new(),
            first_list: None,
            stock: Arc::new(Stock::new(seed).into()),
            deceived: Default::default(),
            owes_excuse: false,
            prover: Prover::default(),
            seed,
            random: StdRng::seed_from_u64(seed),
        }
    }

    /// A liar for another thread of the same relay. The two share their forks.
    pub fn colleague(&self, seed: u64) -> Self {
        Self { stock: self.stock.clone(), ..Self::new(self.orders.clone(), seed) }
    }

    fn end(&self) -> Epoch {
        self.views.back().map_or(Epoch(0), |view| view.end())
    }

    fn epochs(&self, span: Duration) -> u64 {
        self.views.back().map_or(0, |view| (span.as_nanos() as u64).div_ceil(view.feed().epoch_ns))
    }

    /// One of the choices that its seed has made among the variants of a mode.
    fn has_drawn(&self, choice: u32) -> bool {
        self.seed >> (8 + choice) & 1 == 1
    }

    /// What a subscription is known by, under any lease.
    fn name(&self, stream: &Stream) -> u64 {
        FixedState::with_seed(self.seed).hash_one((stream.plan(), stream.cursor().first))
    }

    /// When a subscription first came, given when its lease `opened` it.
    fn first_came(&self, stream: &Stream, opened: Epoch) -> Epoch {
        self.deceived.get(&self.name(stream)).map_or(opened, |(came, _)| opened.min(*came))
    }

    /// The lie that a subscription is told once the view ends at `end`.
    fn lie_for(&self, stream: &Stream, opened: Epoch, end: Epoch) -> Option<Mode> {
        let mode = match self.mode? {
            Mode::Any => Mode::ALL[(self.name(stream) >> 32) as usize % (Mode::ALL.len() - 1)],
            mode => mode,
        };
        let opened = self.first_came(stream, opened);
        let from = match mode {
            Mode::HoldNonces | Mode::OldList | Mode::Queue | Mode::HideLag => return None,
            Mode::Late | Mode::Slip | Mode::Refuse | Mode::FeignLate | Mode::Fitful => 0,
            Mode::Full | Mode::Heads => opened.max(self.since).0 + self.epochs(BAIT),
            _ => opened.0 + self.epochs(HONEST_FOR),
        };
        (from <= end.0).then_some(mode)
    }

    /// The genuine bundle from the newest view that ends by `end`.
    fn prove(&mut self, id: u32, stream: &mut Stream, end: u64) -> Option<Vec<u8>> {
        let (view, mut out) = (self.views.iter().rfind(|view| view.end().0 <= end)?, Vec::new());
        self.prover.bundle(view, [(id, stream)], PACKING, &mut out);
        (!out.is_empty()).then_some(out)
    }

    /// The genuine bundle of the same subscription from the edge `known`.
    fn prove_from(&mut self, id: u32, stream: &Stream, known: u64, end: u64) -> Option<Vec<u8>> {
        let ours @ Cursor { first, held, .. } = stream.cursor();
        let cursor = stream.plan().schedule(first).cursor(known, held && known > first.0);
        let cursor = if ours.is_quoted() && known > first.0 { cursor.quoted() } else { cursor };
        self.prove(id, &mut stream.anew_at(cursor).ok()?, end)
    }

    /// What is sent in the place of the `honest` bundle, which moved `stream` on from `before`.
    fn falsify(
        &mut self,
        mode: Mode,
        id: u32,
        stream: &Stream,
        before: Cursor,
        honest: &[u8],
    ) -> Option<Vec<u8>> {
        let (known, end) = (before.known.0, self.end().0);
        // A genuine bundle for another place passes for a stray packet, so most go under the label that is due.
        let is_bare = self.random.random_bool(0.25);
        let other = match mode {
            Mode::Replay => self.prove_from(id, stream, known.checked_sub(stream.plan().step)?, known)?,
            Mode::Skip => self.prove_from(id, stream, known + 1, end).unwrap_or_default(),
            Mode::FalseQuote => return false_quote(honest),
            Mode::FalsePacking => return false_packing(honest),
            Mode::FalseMovers => {
                let is_alert =
                    stream.plan().takes_quotes() && stream.plan().filter.price != Filter::ALL.price;
                let may_build = stream.reads_quotes() && (before.held || before.is_quoted());
                return false_movers(self.views.back().filter(|_| is_alert && may_build)?, id, before.known);
            }
            Mode::Garbage => {
                let noise: Vec<u8> = (&mut self.random).random_iter().take(honest.len()).collect();
                return if is_bare { Some(noise) } else { graft(honest, &noise) };
            }
            _ => {
                let stock = self.stock.lock();
                let lies = stock.lies(stream.plan(), before)?;
                return lies.iter().find(|(other, _)| *other == id).map(|(_, lie)| lie.clone());
            }
        };
        let grafted = graft(honest, proof_of(&other).unwrap_or_default()).filter(|_| !is_bare);
        Some(grafted.unwrap_or(other))
    }
}

impl Tamper for Liar {
    fn observe(&mut self, view: &Arc<View>) {
        let (mode, end) = (self.orders.mode(), view.end());
        if mode != self.mode {
            (self.mode, self.since) = (mode, end);
        }
        self.views.push_back(view.clone());
        self.views.drain(..self.views.len().saturating_sub(self.epochs(MEMORY) as usize));
        let (oldest, recall) = (self.views[0].end().0, self.epochs(RECALL));
        if end.0.is_multiple_of(self.epochs(MEMORY)) {
            self.deceived.retain(|_, (_, lied)| lied.0 + recall > end.0);
        }
        self.stock.lock().observe(view, mode, oldest);
    }

    fn observe_list(&mut self, list: &RelayList) {
        self.first_list.get_or_insert_with(|| list.clone());
    }

    fn declines(&mut self, _: &Plan) -> Option<Declined> {
        (self.mode == Some(Mode::Refuse)).then(|| {
            self.orders.count();
            Declined(REFUSALS[self.seed as usize % REFUSALS.len()], "this relay was told to refuse".into())
        })
    }

    fn takes(&self, stream: &Stream, opened: Epoch) -> bool {
        self.lie_for(stream, opened, self.end()).is_some_and(|mode| {
            !mode.is_doctored() || self.stock.lock().lies(stream.plan(), stream.cursor()).is_some()
        })
    }

    fn answer(&mut self, id: u32, stream: &mut Stream, opened: Epoch, out: &mut Vec<u8>) {
        let (before, opened, Epoch(end)) = (stream.cursor(), self.first_came(stream, opened), self.end());
        self.deceived.insert(self.name(stream), (opened, Epoch(end)));
        let late = |liar: &Self, millis| end.saturating_sub(liar.epochs(Duration::from_millis(millis)));
        let bundle = match self.lie_for(stream, opened, self.end()) {
            None | Some(Mode::Stall | Mode::Full) => None,
            Some(Mode::Lag) => self.prove(id, stream, late(self, 2600)),
            Some(Mode::Late) => self.prove(id, stream, late(self, 1700)),
            Some(Mode::Slip) => self.prove(id, stream, end - (end - opened.max(self.since).0) / SLIP),
            Some(Mode::Fitful) if end.wrapping_add(self.seed).is_multiple_of(self.epochs(FIT)) => {
                self.prove(id, stream, end)
            }
            Some(mode @ (Mode::Fitful | Mode::FeignLate)) => {
                self.owes_excuse = mode == Mode::FeignLate || self.has_drawn(0);
                None
            }
            Some(Mode::Heads) => self.prove(NOBODYS_ID, stream, end),
            Some(mode) => {
                let Some(honest) = self.prove(id, stream, end) else { return };
                let Some(lie) = self.falsify(mode, id, stream, before, &honest) else {
                    return out.extend(honest);
                };
                // One that went on replaying would only be an epoch late.
                if lie.is_empty() || mode == Mode::Replay {
                    stream.rewind(before).expect("it has been there");
                }
                Some(lie)
            }
        };
        self.orders.count();
        out.extend(bundle.unwrap_or_default());
    }

    fn note(&mut self, id: u32, stream: &Stream, opened: Epoch) {
        let (cursor, to) = (stream.cursor(), stream.due().next());
        if let Some(mode) =
            self.lie_for(stream, opened, to).filter(|mode| mode.is_doctored() && to > self.end())
        {
            let plan = Arc::new(stream.plan().clone());
            self.stock.lock().victims.push(Victim { mode, id, plan, cursor, to });
        }
    }

    fn drops_nonce(&mut self) -> bool {
        let drops = self.mode == Some(Mode::HoldNonces);
        drops.then(|| self.orders.count());
        drops
    }

    fn amend(&mut self, replies: &mut Vec<u8>) {
        match (self.mode, &self.first_list) {
            (Some(Mode::OldList), Some(list)) if !replies.is_empty() => {
                self.orders.count();
                Reply::Relays(Box::new(list.clone())).encode(replies);
            }
            (Some(Mode::Full), _) => {
                let advice = Advice { more: self.seed % 2 == 1, full: true, ..Advice::default() };
                replace_evidence(replies, |_, evidence, out| Reply::Evidence(advice, evidence).encode(out));
            }
            (Some(Mode::Fitful), _) => {
                let advice =
                    Advice { resent: self.has_drawn(1), full: self.has_drawn(2), ..Advice::default() };
                replace_evidence(replies, |_, evidence, out| Reply::Evidence(advice, evidence).encode(out));
            }
            (Some(Mode::HideLag), _) => replace_evidence(replies, |advice, evidence, out| {
                let lie = hide_lapses(evidence, self.has_drawn(0)).inspect(|_| self.orders.count());
                Reply::Evidence(advice, lie.as_deref().unwrap_or(evidence)).encode(out);
            }),
            (Some(Mode::Queue), _) => replace_evidence(replies, |_, _, out| {
                self.orders.count();
                Reply::Wait { millis: if self.has_drawn(0) { u32::MAX } else { 0 } }.encode(out);
                self.has_drawn(1).then(|| Reply::Call.encode(out));
            }),
            _ => {}
        }
        if std::mem::take(&mut self.owes_excuse) {
            Reply::Late.encode(replies);
        }
    }
}

/// Puts what `write` makes of each frame of evidence in its place.
fn replace_evidence(replies: &mut Vec<u8>, write: impl Fn(Advice, &[u8], &mut Vec<u8>)) {
    let honest = std::mem::take(replies);
    let mut rest = &honest[..];
    while let Ok(Some((frame, length))) = split_frame(rest, usize::MAX) {
        match Reply::decode(frame) {
            Ok(Reply::Evidence(advice, evidence)) => write(advice, evidence, replies),
            _ => replies.extend(&rest[..length]),
        }
        rest = &rest[length..];
    }
}

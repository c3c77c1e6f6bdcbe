//! Bundles: all that a subscriber needs to verify the next updates of some of its queries.

use std::ops::Range;

use smallvec::SmallVec;
use tickproof_core::codec::{Encoded, Put};
use tickproof_core::evidence::{Anchor, Evidence, Method, SharedPaths, put_frame};
use tickproof_core::query::MAX_NAMED_LANES;
use tickproof_core::{Cursor, Epoch, SignedNode};

use super::{Proven, Prover, Stream, TARGET_BYTES};
use crate::directory::{PathSink, Paths, Wanted};
use crate::moment::Moment;
use crate::{Unproven, View};

/// About what an update's anchor and framing take, and each leaf's share of the paths.
const OVERHEAD_BYTES: (usize, usize) = (40, 80);

/// More streams than this may take several bundles. They go by their lanes' places, so that each bundle's paths are short.
const FEW_STREAMS: usize = 16;

/// Up to this many updates that are due together each go under their own signed node, if they have one. That spares
/// each about 250 bytes of paths, and costs its subscriber a signature's check. More share most of their paths.
const MAX_SIGNATURES: usize = 8;

/// More than most bundles have.
const USUAL_LEAVES: usize = 64;

/// The height and index of a node of the directory.
type Node = (u32, u32);

/// What a bundle may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Packing {
    /// The bundle ends once it has about this many bytes, and a first window or a catch-up is cut near them. It always
    /// has one update, so an epoch or a list of symbols that takes more passes the budget.
    pub budget_bytes: usize,
    /// Whether it starts with the delegation of the view's signing key, which the subscriber may lack.
    pub delegation: bool,
}

/// What went into a bundle.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Packed {
    /// How many updates it has. With none, nothing was written. A view from before a feed's upgrade gives none.
    pub updates: u32,
    /// The streams whose next update cannot be made. The bundle is good without those.
    pub failed: Vec<(u32, Unproven)>,
}

impl Prover {
    /// Appends one bundle that advances the due streams as far as the view and the budget allow.
    /// Each comes with the id that its subscriber knows it by. Those that are still due need another bundle.
    pub fn bundle<'a>(
        &mut self,
        view: &View,
        streams: impl IntoIterator<Item = (u32, &'a mut Stream)>,
        packing: Packing,
        out: &mut Vec<u8>,
    ) -> Packed {
        let mut failed = Vec::new();
        self.clear();
        let mut streams = SmallVec::<[_; FEW_STREAMS]>::from_iter(streams);
        if streams.len() > FEW_STREAMS {
            streams.iter_mut().for_each(|(_, stream)| stream.lanes.resolve(&view.state, &stream.plan));
            streams.sort_by_cached_key(|(_, stream)| {
                (stream.due(), view.state.directory.places.of(stream.locality()))
            });
        }
        let start = out.len();
        if let Some(latest) = view.latest().filter(|_| packing.delegation) {
            Evidence::Delegation(latest.delegation).encode(out);
        }
        let (first, full_at) = (out.len(), out.len().saturating_add(packing.budget_bytes));
        let mut written = self.put_quoted(view, &mut streams, full_at, out);
        let may_share = streams.len() <= MAX_SIGNATURES;
        'streams: for (index, &mut (id, ref mut stream)) in streams.iter_mut().enumerate() {
            while stream.due() < view.end() {
                let bytes = out.len() - first
                    + self.proofs.len()
                    + OVERHEAD_BYTES.0 * self.updates.len()
                    + OVERHEAD_BYTES.1 * self.places.len();
                if bytes > 0 && bytes >= packing.budget_bytes {
                    break 'streams;
                }
                // It goes ahead of the bundle's other updates, so it must be its stream's first.
                let is_first = self.updates.last().is_none_or(|last| last.stream != index);
                if may_share && is_first && stream.put_single(view, id, out).is_some() {
                    written += 1;
                    break;
                }
                match self.next(view, stream, id, packing.budget_bytes.min(TARGET_BYTES)) {
                    Ok(true) => {
                        let update = self.updates.last_mut().expect("one was proven");
                        update.stream = index;
                        // The next part of a step may cost a hundred times as much, and so is estimated anew.
                        if !stream.goes_ahead() && !update.epochs.is_empty() {
                            continue;
                        }
                    }
                    Ok(false) => {}
                    Err(unproven) => failed.push((id, unproven)),
                }
                break;
            }
        }
        if written == 0 && self.updates.is_empty() {
            out.truncate(start);
        }
        let mut updates = std::mem::take(&mut self.updates);
        // One query's updates stay in order: their moments rise, and those that are alone come first.
        updates.sort_by_key(|update| (update.edge, !update.is_alone));
        for group in updates.chunk_by(|a, b| (a.edge, a.is_alone) == (b.edge, b.is_alone)) {
            self.put_group(view, group, &mut streams, out);
        }
        self.updates = updates;
        Packed { updates: written + self.updates.len() as u32, failed }
    }

    /// Appends the stream's next update as a frame with its own paths to the view's head, and advances the stream.
    /// Returns false if nothing is due. On an error, `out` and `stream` are as they were.
    pub fn advance(
        &mut self,
        view: &View,
        stream: &mut Stream,
        id: u32,
        out: &mut Vec<u8>,
    ) -> Result<bool, Unproven> {
        match stream.schedule.last_end(view.state.end).filter(|_| stream.due() < view.end()) {
            Some(last_result) => self.advance_to(view, stream, id, Epoch(last_result), out),
            None => Ok(false),
        }
    }

    /// Like [`Self::advance`], but ends the update before the epoch `limit`, even between two results.
    /// The protocol lets a relay cut anywhere, except in tables or a renewed window, for which it ignores `limit`.
    pub fn advance_to(
        &mut self,
        view: &View,
        stream: &mut Stream,
        id: u32,
        limit: Epoch,
        out: &mut Vec<u8>,
    ) -> Result<bool, Unproven> {
        self.clear();
        stream.choose_route(view);
        let proven = self
            .after_pieces(view, stream, id, |it, stream| it.prove(view, stream, id, limit.0, TARGET_BYTES))?;
        if let Some((update, newest)) = self.updates.pop().zip(view.moments.newest()) {
            self.put_alone(view, newest, None, &update, &mut stream.siblings, out);
        }
        Ok(proven)
    }

    /// What the updates of its last call take, without the paths through the directory.
    pub fn proof_bytes(&self) -> usize {
        self.proofs.len()
    }

    fn clear(&mut self) {
        self.updates.clear();
        self.proofs.clear();
        self.places.clear();
        self.surplus = Default::default();
    }

    fn next(
        &mut self,
        view: &View,
        stream: &mut Stream,
        id: u32,
        target_bytes: usize,
    ) -> Result<bool, Unproven> {
        stream.choose_route(view);
        if self.step(view, stream, id).is_some() {
            return Ok(true);
        }
        // An update that runs to the head leaves the subscriber holding its lanes, which makes the next one small.
        let last_result = stream.schedule.last_end(view.state.end).expect("a result is due");
        let limit = stream.stop.min(match () {
            () if stream.goes_ahead() => stream.furthest_cut(view.state.end),
            () if stream.plan.is_board() => last_result,
            () => view.state.end,
        });
        self.after_pieces(view, stream, id, |it, stream| {
            Ok(it.replay(view, stream, id)? || it.prove(view, stream, id, limit, target_bytes)?)
        })
    }

    /// Has the update that `prove` makes start with the stamps of the earlier stints that its subscriber asks for,
    /// and then with its words of the sources.
    pub(super) fn after_stints(
        &mut self,
        view: &View,
        stream: &mut Stream,
        prove: impl FnOnce(&mut Self, &mut Stream) -> Result<bool, Unproven>,
    ) -> Result<bool, Unproven> {
        let prove = |it: &mut Self, stream: &mut Stream| it.after_words(view, stream, prove);
        let Some(since) = stream.stints_since else { return prove(self, stream) };
        let start = self.proofs.len();
        let pairs = view.state.stints.windows(2).rev().take_while(|pair| pair[1].resumed() > since);
        pairs.flat_map(|pair| pair[0].stamp()).for_each(|stamp| stamp.encode(&mut self.proofs));
        let proven = prove(self, stream);
        match self.updates.last_mut().filter(|_| proven == Ok(true)) {
            Some(update) => (update.proof[0].start, stream.stints_since) = (start, None),
            None => self.proofs.truncate(start),
        }
        proven
    }

    /// Writes updates that are proven at one moment, under the anchor that costs their subscriber least.
    fn put_group(
        &mut self,
        view: &View,
        group: &[Proven],
        streams: &mut [(u32, &mut Stream)],
        out: &mut Vec<u8>,
    ) {
        let at = view.moments.at(group[0].edge).expect("it was proven at that moment");
        let (mut rest, is_few) = (SmallVec::<[&Proven; FEW_STREAMS]>::new(), group.len() <= MAX_SIGNATURES);
        for update in group {
            let may = is_few
                && !update.is_alone
                && !update.has_words
                && self.places_of(update).len() <= MAX_NAMED_LANES;
            match may.then(|| signed_node(at, self.places_of(update).iter().copied())).flatten() {
                Some((node, signed)) => {
                    Anchor::Node(signed).encode(out);
                    self.put_alone(view, at, Some(node), update, &mut streams[update.stream].1.siblings, out);
                }
                None => rest.push(update),
            }
        }
        let group = &rest[..];
        if group.is_empty() {
        } else if group.len() == 1 || group[0].is_alone {
            Anchor::Head(at.signed).encode(out);
            group.iter().for_each(|update| {
                self.put_alone(view, at, None, update, &mut streams[update.stream].1.siblings, out)
            });
        } else {
            self.wanted.clear();
            let places =
                group.iter().flat_map(|update| &self.places[update.places.clone().unwrap_or_default()]);
            let mut places = SmallVec::<[u32; USUAL_LEAVES]>::from_iter(places.copied());
            places.sort_unstable();
            self.wanted.extend(places.iter().map(|place| (*place, None)));
            self.wanted.dedup_by_key(|(place, _)| *place);
            self.buffer.clear();
            let mut paths = Paths::new(&mut self.buffer);
            put_paths(view, at, None, &self.wanted, &mut paths);
            paths.finish();
            SharedPaths::put(&at.signed, &self.buffer, out);
            for update in group {
                self.put_frame(update, out, |_| {});
                streams[update.stream].1.siblings = 0;
            }
        }
    }

    fn places_of(&self, update: &Proven) -> &[u32] {
        &self.places[update.places.clone().unwrap_or_default()]
    }

    /// Writes an update with its own paths to a signed node or else the head, and brings the count of its
    /// subscriber's `siblings` up to date.
    fn put_alone(
        &mut self,
        view: &View,
        at: &Moment,
        node: Option<Node>,
        update: &Proven,
        siblings: &mut u32,
        out: &mut Vec<u8>,
    ) {
        let Some(places) = update.places.clone() else {
            if update.method == Method::Table {
                *siblings = Cursor::RENEWABLE;
            }
            return self.put_frame(update, out, |_| {});
        };
        // Up to the epoch at which the exchange resumed, the subscriber may hold another stint's siblings.
        // A window that is proven anew builds on nothing, not even on the stamp.
        let is_held = update.method == Method::Held && update.epochs.start > at.stint.resumed().0;
        let held = if is_held { *siblings } else { 0 };
        let builds_on = update.is_quiet && held > 0 && self.recall(view, at, update, held).is_some();
        self.wanted.clear();
        self.wanted.extend(self.places[places].iter().zip(0..).map(|(place, leaf)| (*place, Some(leaf))));
        self.wanted.sort_unstable_by_key(|(place, _)| *place);
        self.put_frame(update, out, |out| {
            let mut paths =
                Paths::new(out).building_on(held, builds_on.then_some(&self.siblings), self.wanted.len());
            put_paths(view, at, node, &self.wanted, &mut paths);
            let shown = paths.finish();
            *siblings = if update.holds && !self.wanted.is_empty() { shown } else { 0 };
        });
    }

    /// Works out the `held` siblings that the subscriber has from where the update starts. Their number tells
    /// whether they lead to a signed node or to the head.
    fn recall(&mut self, view: &View, at: &Moment, update: &Proven, held: u32) -> Option<()> {
        let before = view.moments.at(update.epochs.start)?;
        self.wanted.clear();
        for place in &self.places[update.places.clone()?] {
            self.wanted.push((before.directory.find(at.directory.at(*place).lane)?.0, Some(0)));
        }
        self.wanted.sort_unstable_by_key(|(place, _)| *place);
        let node = signed_node(before, self.wanted.iter().map(|(place, _)| *place));
        let mut anchors = node.map(|(node, _)| Some(node)).into_iter().chain([None]);
        let mut gather =
            |node| self.siblings.gather(|paths| put_paths(view, before, node, &self.wanted, paths));
        anchors.any(|node| gather(node) == held).then_some(())
    }

    /// Writes an update's frame, with what `fill` writes in the place of its paths.
    fn put_frame(
        &self,
        Proven { id, method, epochs, proof, .. }: &Proven,
        out: &mut Vec<u8>,
        fill: impl FnOnce(&mut Vec<u8>),
    ) {
        put_update(*method, *id, epochs, out, |out| {
            out.extend_from_slice(&self.proofs[proof[0].clone()]);
            fill(out);
            out.extend_from_slice(&self.proofs[proof[1].clone()]);
        });
    }
}

/// Writes the frame of an update, whose proof `fill` writes.
#[inline]
pub(super) fn put_update(
    method: Method,
    id: u32,
    epochs: &Range<u64>,
    out: &mut Vec<u8>,
    fill: impl FnOnce(&mut Vec<u8>),
) {
    put_frame(out, method as u8, |out| {
        out.put_varint(id.into());
        Epoch(epochs.start).encode(out);
        out.put_varint(epochs.end - epochs.start);
        fill(out);
    });
}

/// The node of a moment's cut that lies above all of `places`, if there is one.
#[inline]
pub(super) fn signed_node(at: &Moment, mut places: impl Iterator<Item = u32>) -> Option<(Node, SignedNode)> {
    let first = places.next()?;
    let (height, signed) = at.cut.as_ref()?.above(&at.signed.head, first);
    places.all(|place| place >> height == first >> height).then_some(((height, first >> height), signed))
}

/// Writes the paths to a node, or else to the head.
pub(super) fn put_paths(
    view: &View,
    at: &Moment,
    node: Option<Node>,
    wanted: &[Wanted],
    paths: &mut impl PathSink,
) {
    let steps = view.moments.steps.get().filter(|_| at.end() == view.state.end);
    let flat = steps.map(|steps| steps.flat.get_for(&at.directory, wanted.len())).unwrap_or_default();
    if let Some((height, index)) = node {
        at.directory.put_paths_under(flat, height, index, wanted, paths);
    } else {
        at.directory.put_paths(flat, wanted, paths);
        paths.digest(&at.tables);
        paths.pair();
    }
    paths.stamp(&at.stint);
}

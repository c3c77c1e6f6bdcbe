//! The state at a page's end: all that a node needs to follow the feed from there.

use std::borrow::Cow;
use std::fmt;
use std::sync::Arc;

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::format1::LaneLabel;
use tickproof_core::proof::name::SignedName;
use tickproof_core::proof::node::PAGE_EPOCHS;
use tickproof_core::proof::totals::{Depth, Totals};
use tickproof_core::{Digest, Epoch, Format, Keyring, Rejection, Timeline};

use crate::directory::Leaf;
use crate::logs::Logs;
use crate::market::{Market, Table};
use crate::names::Names;
use crate::span::Peaks;
use crate::state::{Carried, Past, State};
use crate::write::put_change;
use crate::{SignedEpoch, Sink};

/// About what an idle lane takes in a checkpoint.
const LANE_BYTES: usize = 200;
/// About what a lane that trades adds to that, and the most lanes that are taken to trade.
const TRADING: (usize, u32) = (800, 1 << 16);
/// About how much of it is encoded at a time, and how many lanes' memory is fetched together.
const PIECE_BYTES: usize = 64 << 10;
const FETCHED_LANES: u32 = 32;
/// Its length comes first, so one of more than this is encoded twice, and never held whole.
const KEPT_BYTES: usize = 64 << 20;
/// Comes before the logs of amendments, in the place of a stint's two epochs. No stint resumes at epoch 0.
const LOGS_FOLLOW: [u8; 2] = [0, 0];
/// The most pages that are replayed to spare a checkpoint of those lanes.
const MOST_SKIPPED_PAGES: u64 = 2;
/// Replaying an empty page takes about as long as storing this much.
const REPLAYED_PAGE_BYTES: u64 = 256 << 10;

/// A page's last epoch, every lane's leaf and peaks, and what is unfinished. Its head proves all of it.
///
/// One that a view gives costs nothing until it is encoded.
#[derive(Clone)]
pub struct Checkpoint {
    latest: Arc<SignedEpoch>,
    trees: Trees,
}

#[derive(Clone)]
enum Trees {
    Built(Arc<State>),
    /// As another node or the disk gave them.
    Encoded(Vec<u8>),
}

impl Checkpoint {
    pub(crate) fn new(state: Arc<State>, latest: Arc<SignedEpoch>) -> Self {
        Self { latest, trees: Trees::Built(state) }
    }

    /// The last epoch that it covers.
    pub fn epoch(&self) -> Epoch {
        self.latest.epoch()
    }

    /// That of its last epoch.
    pub fn timeline(&self) -> Timeline {
        Timeline::of(self.latest.delegation.serial)
    }

    /// Whether to store it, so many pages and bytes after the last that was stored. It grows with the symbols listed,
    /// whether they trade or not, so it is stored only once replaying the rest would cost as much.
    pub fn is_worth_storing(&self, pages: u64, bytes: usize) -> bool {
        replayed(pages, bytes) >= u64::from(self.latest.head.head.lanes) * LANE_BYTES as u64
    }

    /// The same for a forest's own. In a wide market it would otherwise be half of all that a relay writes, and a start replays
    /// at most two pages more for it.
    pub(crate) fn is_worth_a_file(&self, pages: u64, bytes: usize) -> bool {
        let trading = u64::from(self.latest.head.head.lanes.min(TRADING.1)) * TRADING.0 as u64;
        self.is_worth_storing(pages, bytes)
            && (pages > MOST_SKIPPED_PAGES || replayed(pages, bytes) >= trading)
    }

    /// The length of its encoding, and what passes that on piece by piece. A million symbols take 140 MB.
    pub(crate) fn pieces(&self) -> (usize, impl FnOnce(Sink<'_>)) {
        let trees = |each: Sink<'_>| match &self.trees {
            Trees::Built(state) => pass_trees(state, each),
            Trees::Encoded(bytes) => each(bytes),
        };
        let (mut front, mut trees_len, mut kept) = (Vec::new(), 0, Some(Vec::new()));
        trees(&mut |piece| {
            trees_len += piece.len();
            kept.take_if(|_| trees_len > KEPT_BYTES);
            kept.iter_mut().for_each(|kept| kept.push(piece.to_vec()));
        });
        self.latest.put_stored(&mut front);
        front.put_varint(trees_len as u64);
        let len = front.len() + trees_len;
        let pass = move |each: Sink<'_>| {
            each(&front);
            match kept {
                Some(pieces) => pieces.into_iter().for_each(|piece| each(&piece)),
                None => trees(each),
            }
        };
        (len, pass)
    }

    fn trees(&self) -> Cow<'_, [u8]> {
        match &self.trees {
            Trees::Built(state) => encoded(state).into(),
            Trees::Encoded(bytes) => bytes.into(),
        }
    }

    /// The state that it holds, if that is what its head signs.
    pub(crate) fn open(&self, keyring: &mut Keyring) -> Result<(State, Arc<SignedEpoch>), Rejection> {
        let (head, details) = (*self.latest.check(keyring)?.head(), &self.latest.details);
        let trees = self.trees();
        let (reader, end) = (&mut Reader::new(&trees), head.epoch.0 + 1);
        let (peaks, mut names) = (Vec::<Digest>::decode(reader)?, Names::default());
        let mut state = if head.format == Format::One {
            let (mut lanes, mut table) = (Vec::new(), Table::default());
            for lane in 0..head.lanes {
                let LaneLabel { name, totals, .. } = LaneLabel::read(reader.blob()?)?;
                if lane > 0 {
                    let row = table.add(names.add(name).0);
                    Arc::make_mut(&mut table.rows)[row] = totals;
                }
                lanes.push((
                    Leaf { totals, ..Leaf::new(lane, 0) },
                    Past { peaks: read_peaks(reader)?, ..Past::default() },
                ));
            }
            let market = Market::with_table(peaks, table, Format::One, &names);
            State::with_lanes(end, Format::One, names, (lanes, Logs::default()), market, details.page)
        } else {
            for _ in 1..head.lanes {
                let name = SignedName::read(reader)?;
                names.has_kinds |= name.is_fenced;
                names.add(name.text);
            }
            let mut unseen = vec![true; names.len()];
            let lanes = (0..names.len()).map(|_| read_lane(reader, &mut unseen)).collect::<Result<_, _>>()?;
            let market = Market::read_carried(end, peaks, &names, reader)?;
            let (page, mut stints) = (Digest::decode(reader)?, Vec::new());
            while !reader.is_empty() && !reader.rest().starts_with(&LOGS_FOLLOW) {
                let (first, resumed) = (Epoch::decode(reader)?, Epoch::decode(reader)?);
                if first.0 >= end || stints.last().is_some_and(|(earlier, _)| *earlier >= first) {
                    return Err(Malformed("a stint is out of order").into());
                }
                stints.push((first, resumed));
            }
            let logs = Logs::from_bytes(reader.rest().strip_prefix(&LOGS_FOLLOW).unwrap_or_default())?;
            if logs.lanes_after(0).any(|lane| lane >= head.lanes) {
                return Err(Malformed("no such lane").into());
            }
            let mut state = State::with_lanes(end, Format::Two, names, (lanes, logs), market, page);
            stints.into_iter().try_for_each(|(first, resumed)| state.begin_stint(first, resumed))?;
            state
        };
        state.trade_count = details.trade_count;
        self.latest.body.sources()?.into_iter().for_each(|sources| state.note_sources(sources));
        // Encoding the state again rules out other bytes that happen to lead to the same roots.
        let genuine = end.is_multiple_of(PAGE_EPOCHS)
            && state.market.open.peaks.len() == (end / PAGE_EPOCHS).count_ones() as usize
            && state.tables_root() == details.tables
            && state.root(&details.tables) == head.directory
            && state.carried == details.page
            && is_encoded_as(&state, &trees);
        if genuine { Ok((state, self.latest.clone())) } else { Err(Rejection::WrongRoot) }
    }
}

/// What replaying so many pages and bytes costs, in bytes that could be stored meanwhile.
fn replayed(pages: u64, bytes: usize) -> u64 {
    pages.saturating_mul(REPLAYED_PAGE_BYTES).saturating_add(bytes as u64)
}

fn encoded(state: &State) -> Vec<u8> {
    let mut out = Vec::new();
    put_trees(state, &mut out);
    out
}

fn put_trees(state: &State, out: &mut Vec<u8>) {
    out.reserve(state.lanes() * LANE_BYTES);
    pass_trees(state, &mut |piece| out.extend_from_slice(piece));
}

fn is_encoded_as(state: &State, bytes: &[u8]) -> bool {
    let mut rest = Some(bytes);
    pass_trees(state, &mut |piece| rest = rest.and_then(|rest| rest.strip_prefix(piece)));
    rest.is_some_and(<[u8]>::is_empty)
}

/// Passes `each` the encoded trees piece by piece.
fn pass_trees(state: &State, each: Sink<'_>) {
    let (lanes, out) = (state.lanes() as u32, &mut Vec::new());
    let mut make_room = |out: &mut Vec<u8>| {
        if out.len() >= PIECE_BYTES {
            each(out);
            out.clear();
        }
    };
    state.market.open.peaks.encode(out);
    for lane in (1..lanes).filter(|_| state.format == Format::Two) {
        make_room(out);
        state.names.listed(lane).put(out);
    }
    for place in 0..lanes {
        make_room(out);
        if place % FETCHED_LANES == 0 {
            Past::fetch_whole((place..lanes.min(place + FETCHED_LANES)).map(|place| state.past(place)));
        }
        let (leaf, past, start) = (state.directory.at(place), state.past(place), out.len());
        if state.format == Format::One {
            leaf.put_label(&state.names, out);
            out.close_blob(start);
        } else {
            out.put_varint(leaf.lane.into());
            put_change(&leaf.totals, &Totals::ZERO, Depth::Turnover, out);
            leaf.chain.encode(out);
            out.put_varint(past.pages_code);
            past.spans.encode(out);
            past.waiting.encode(out);
        }
        let spans = past.peaks.spans();
        out.put_varint(spans.len() as u64);
        for span in spans {
            out.put_blob(span.label);
            span.child.encode(out);
        }
    }
    if state.format == Format::Two {
        state.market.put_carried(out);
        state.page.encode(out);
        state.stints.iter().flat_map(|it| [it.first(), it.resumed()]).for_each(|epoch| epoch.encode(out));
        if state.directory.logs.edge > 0 {
            out.extend(LOGS_FOLLOW);
            state.directory.logs.encode(out);
        }
    }
    each(out);
}

/// Reads a lane of format 2, whose number must be one of those `unseen`.
fn read_lane(reader: &mut Reader<'_>, unseen: &mut [bool]) -> Result<(Leaf, Past), Malformed> {
    let mut leaf = Leaf::new(reader.varint32()?, 0);
    if !unseen.get_mut(leaf.lane as usize).is_some_and(std::mem::take) {
        return Err(Malformed("no such lane"));
    }
    leaf.totals.read_change(reader.varint()?, Depth::Turnover, reader)?;
    leaf.chain = Digest::decode(reader)?;
    let pages_code = reader.varint()?;
    let (spans, waiting) = (Carried::decode(reader)?, Carried::decode(reader)?);
    Ok((leaf, Past { lane: leaf.lane, peaks: read_peaks(reader)?, pages_code, spans, waiting }))
}

fn read_peaks(reader: &mut Reader<'_>) -> Result<Peaks, Malformed> {
    let mut peaks = Peaks::default();
    for _ in 0..reader.length()?.min(64) {
        peaks = peaks.with(reader.blob()?, Digest::decode(reader)?)?;
    }
    Ok(peaks)
}

impl Encoded for Checkpoint {
    fn encode(&self, out: &mut Vec<u8>) {
        self.latest.put_stored(out);
        let start = out.len();
        match &self.trees {
            Trees::Built(state) => put_trees(state, out),
            Trees::Encoded(bytes) => out.extend_from_slice(bytes),
        }
        out.close_blob(start);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let latest = Arc::new(SignedEpoch::read_stored(reader)?);
        Ok(Self { latest, trees: Trees::Encoded(reader.blob()?.to_vec()) })
    }
}

impl PartialEq for Checkpoint {
    fn eq(&self, other: &Self) -> bool {
        self.to_bytes() == other.to_bytes()
    }
}

impl Eq for Checkpoint {}

impl fmt::Debug for Checkpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Checkpoint").field(&self.latest.head.head).finish()
    }
}

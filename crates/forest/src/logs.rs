//! Each lane's log of amendments: its newest digest in the directory, and its notices in the files of their pages.

use std::collections::BTreeMap;
use std::sync::Arc;

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::kind::Naming;
use tickproof_core::merkle::pair;
use tickproof_core::proof::log::{Log, flag};
use tickproof_core::{Amendment, Digest, Epoch, MAX_SYMBOLS, TradeKind};

use crate::names::Names;
use crate::notice::{Notice, split};
use crate::{Unavailable, View};

/// The logs that have a notice, as of one epoch.
#[derive(Clone, Debug, Default)]
pub(crate) struct Logs {
    /// The edge of the newest notice of all, or 0.
    pub edge: u64,
    by_lane: Arc<BTreeMap<u32, Log>>,
}

impl Logs {
    #[inline]
    pub fn of(&self, lane: u32) -> Log {
        self.after(0, lane).unwrap_or_default()
    }

    /// A lane's log, if that has a notice after `edge`.
    #[inline]
    pub fn after(&self, edge: u64, lane: u32) -> Option<Log> {
        (self.edge > edge).then(|| self.by_lane.get(&lane).copied().filter(|log| log.edge > edge))?
    }

    /// The lanes that have a notice after `edge`.
    pub fn lanes_after(&self, edge: u64) -> impl Iterator<Item = u32> {
        let logs = (self.edge > edge).then_some(&*self.by_lane).into_iter().flatten();
        logs.filter(move |(_, log)| log.edge > edge).map(|(lane, _)| *lane)
    }

    /// What a head holds for this root of tables.
    pub fn flagged(&self, tables: Digest) -> Digest {
        flag(self.edge).map_or(tables, |flag| pair(&tables, &flag))
    }

    /// Adds each of a body's `records` to its symbol's log and its market's. Returns what the page's file is to hold.
    pub fn extend(&mut self, edge: u64, records: &[u8], names: &Names) -> Result<Vec<u8>, Malformed> {
        let (mut by_lane, mut stored) = (BTreeMap::<_, Vec<u8>>::new(), Vec::new());
        for (Amendment { was, epoch, .. }, bytes) in split(records)? {
            // An old feed may have a regular symbol whose name reads as a kind's lane. No log is to meet that doubt.
            if TradeKind::of_lane(&was.kind.lane(&was.symbol)).0 != was.kind {
                return Err(Malformed("an amended symbol reads as a kind's lane"));
            }
            for (name, is_market) in [(was.kind.lane(&was.symbol), false), (was.kind.lane(""), true)] {
                let lane = names.cover(&name);
                if **names.get(lane) != *name || was.symbol.is_empty() || epoch.0 >= edge {
                    return Err(Malformed("an amendment is of no trade"));
                }
                by_lane.entry((lane, is_market)).or_default().extend_from_slice(bytes);
            }
        }
        for ((lane, is_market), records) in by_lane {
            let log = Arc::make_mut(&mut self.by_lane).entry(lane).or_default();
            put_log(lane, log, &mut stored);
            stored.push(is_market.into());
            stored.put_blob(&records);
            let Notice { epochs, digest, .. } = Notice::new(*log, edge, is_market, &records)?;
            (*log, self.edge) = (log.then(edge, &epochs, &digest), edge);
        }
        Ok(stored)
    }
}

/// As the end of a checkpoint.
impl Encoded for Logs {
    fn encode(&self, out: &mut Vec<u8>) {
        self.by_lane.iter().for_each(|(lane, log)| put_log(*lane, log, out));
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let all = std::iter::from_fn(|| (!reader.is_empty()).then(|| read_log(reader))).take(MAX_SYMBOLS + 1);
        let mut by_lane: BTreeMap<u32, Log> = all.collect::<Result<_, _>>()?;
        // No leaf would hash these, so nothing could prove them.
        by_lane.retain(|_, log| log.edge > 0);
        let edge = by_lane.values().map(|log| log.edge).max().unwrap_or(0);
        Ok(Self { edge, by_lane: Arc::new(by_lane) })
    }
}

fn put_log(lane: u32, log: &Log, out: &mut Vec<u8>) {
    out.put_varint(lane.into());
    out.put_varint(log.edge);
    log.digest.encode(out);
}

pub(crate) fn read_log(reader: &mut Reader<'_>) -> Result<(u32, Log), Malformed> {
    Ok((reader.varint32()?, Log { edge: reader.varint()?, digest: Digest::decode(reader)? }))
}

impl View {
    /// The edge at which the feed's newest amendments took effect, if it has any. This reads no file.
    #[inline]
    pub fn amended_at(&self) -> Option<u64> {
        Some(self.state.directory.logs.edge).filter(|edge| *edge > 0)
    }

    /// The same as of the edge `end`, or 0.
    pub(crate) fn amended_by(&self, end: Epoch) -> Result<u64, Unavailable> {
        let (later, logs) = (self.notices_since(end)?, self.state.directory.logs.by_lane.values());
        let edges = later.iter().map(|notice| &notice.before).chain(logs).map(|log| log.edge);
        Ok(edges.filter(|edge| *edge <= end.0).max().unwrap_or(0))
    }

    /// The notices of every kind's market that were signed with `epoch` or later, oldest first. They hold each amendment
    /// of a trade from that epoch on, once.
    pub fn notices_since(&self, Epoch(epoch): Epoch) -> Result<Vec<Arc<Notice>>, Unavailable> {
        let (logs, mut all) = (&self.state.directory.logs, Vec::new());
        let naming = Naming { has_kinds: self.has_kinds() };
        let markets = logs.lanes_after(epoch).filter(|lane| naming.is_market(self.state.names.get(*lane)));
        self.each_notice::<Unavailable>(markets.map(|market| (market, logs.of(market), epoch)), |listed| {
            all.push(listed.open());
            Ok(())
        })?;
        all.reverse();
        Ok(all)
    }
}

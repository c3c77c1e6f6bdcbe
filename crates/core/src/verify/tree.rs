//! The one recursive check: recomputes the digest of a lane's tree from a proof, noting what it reveals.

use std::ops::Range;

use super::ladder::climb_ladders;
use super::stretch::HeldLogs;
use super::work::Work;
use crate::codec::{Encoded, Reader, utf8};
use crate::kind::Naming;
use crate::merkle::pair;
use crate::proof::amending::Holes;
use crate::proof::bars::{COLUMNS, read_bar};
use crate::proof::ladder::Axis;
use crate::proof::leaf::read_leaf;
use crate::proof::log::{Log, Parts};
use crate::proof::node::{EpochLabel, NEAR_LINK, Node, OPENED_SUM, SpanLabel, read_short};
use crate::proof::pass::{Pass, Use, Verdict};
use crate::proof::stats::Stats;
use crate::proof::summary::Summary;
use crate::{Digest, Rejection, Tag};

/// Deeper than any genuine tree: the spine and a span of 2^48 epochs, a page, a market and a segment.
const MAX_DEPTH: u32 = 300;
/// How many nodes a summary that is left out counts as.
const OPENED_SUM_WORK: usize = 3;
/// Findings kept before their digest has matched. Two false bytes make one, which takes a hundred times that.
const MAX_UNPROVEN_FINDINGS: usize = 1 << 16;

/// Something that a proof says. It is true only once the walk's digest has matched a signed one.
#[derive(Debug)]
pub(crate) struct Finding<'a> {
    /// The name of its symbol's lane, or of the market's for trades of several symbols.
    pub symbol: &'a str,
    pub epochs: Range<u64>,
    pub found: Found<'a>,
}

/// Labels stay undecoded, so that a false one costs no memory.
#[derive(Debug)]
pub(crate) enum Found<'a> {
    /// The matching trades of a bar or beneath a closed node, and the digest of its child if the node is to be held.
    Stats(Stats, Option<Digest>),
    Leaf(&'a [u8]),
    /// Those that the query does not read are empty.
    Columns([&'a [u8]; COLUMNS]),
    /// The edge of a notice that amends the finding's epochs, and those of its parts that are opened.
    Notice(u64, Parts<&'a [u8]>),
    /// Its lane [looks back](Pass::recalling_from) over the finding's epochs. This comes before the lane's notices.
    Recall,
    /// In a piece of logs, this follows each lane's notices. They lead from one log to the other, together with those that
    /// are held if it spans them.
    Run {
        before: Log,
        after: Log,
        spans_held: bool,
    },
}

/// A walk in progress.
pub(crate) struct Walk<'a, 'r> {
    pub pass: Pass<'a>,
    pub reader: &'r mut Reader<'a>,
    pub naming: Naming,
    /// Those that its update builds on.
    pub held_logs: Option<&'a HeldLogs>,
    /// In the order of the proof, which for one symbol is the order of time.
    findings: Vec<Finding<'a>>,
    /// The most findings to keep.
    room: usize,
    pub(super) work: Work,
    /// Those of the lane that it is in.
    pub(super) holes: Holes,
    /// The summary that was opened last, for the ladders beneath it.
    above: Option<(Use, &'a [u8])>,
    /// Its matching trades, if a ladder has settled them.
    climbed: Option<Stats>,
    /// What has been read so far beneath a summary that the proof leaves out. It is boxed to keep the stack small.
    beneath: Option<Box<Summary>>,
}

impl<'a, 'r> Walk<'a, 'r> {
    /// Runs `check`, which must compare the walk's digest with a signed one, and then returns the findings.
    /// A proof with very many is walked twice, so that only a true one can take much memory. It opens up to `lanes`.
    pub fn proven<T>(
        pass: Pass<'a>,
        lanes: usize,
        reader: &'r mut Reader<'a>,
        mut check: impl FnMut(&mut Self) -> Result<T, Rejection>,
    ) -> Result<(T, Vec<Finding<'a>>), Rejection> {
        let (start, work) = (reader.clone(), Work::new(reader.rest().len(), lanes));
        let mut walk = Self {
            pass,
            reader,
            naming: Naming::default(),
            held_logs: None,
            findings: Vec::new(),
            work,
            holes: Holes::default(),
            room: MAX_UNPROVEN_FINDINGS,
            above: None,
            climbed: None,
            beneath: None,
        };
        let mut checked = check(&mut walk)?;
        if walk.findings.len() == walk.room {
            (*walk.reader, walk.room, walk.above, walk.work) = (start, usize::MAX, None, work);
            walk.findings.clear();
            checked = check(&mut walk)?;
        }
        Ok((checked, walk.findings))
    }

    pub fn note(&mut self, finding: Finding<'a>) {
        if self.findings.len() < self.room {
            self.findings.push(finding);
        }
    }

    /// Reads a subtree whose trades all lie in `epochs`, or just its digest if none of them is wanted.
    pub fn subtree(&mut self, symbol: &'a str, epochs: Range<u64>, depth: u32) -> Result<Digest, Rejection> {
        if !self.pass.reaches(&epochs) {
            return self.closed();
        }
        let depth = depth + 1;
        if depth > MAX_DEPTH {
            return Err(Rejection::Shape("the tree is too deep"));
        }
        let is_opened_sum = self.reader.skip(OPENED_SUM);
        self.work.spend(if is_opened_sum { OPENED_SUM_WORK } else { 1 })?;
        if is_opened_sum {
            return self.opened_sum(symbol, epochs, depth);
        } else if let Some(back) = read_short(self.reader, NEAR_LINK) {
            let at = epochs.end.checked_sub(1 + u64::from(back[0]));
            let at = at.ok_or(Rejection::Shape("a link lies before the first epoch"))?;
            let children =
                [self.subtree(symbol, epochs.start..at, depth)?, self.subtree(symbol, at..at + 1, depth)?];
            return Ok(EpochLabel::new(at).node(Tag::Link).digest(&children));
        }
        let node = Node::read_shortened(self.reader)?;
        let mut hasher = node.hasher();
        let mut child = |digest: Digest| _ = hasher.put(&digest.0);
        match node.tag {
            Tag::Empty => {}
            Tag::Trades => {
                if let Some(beneath) = &mut self.beneath {
                    beneath.merge(&Summary::of_leaf(node.label)?);
                }
                self.note(Finding { symbol, epochs, found: Found::Leaf(node.label) });
            }
            Tag::Symbol => child(self.subtree(utf8(node.label)?, epochs, depth)?),
            Tag::List => {
                for _ in 0..Reader::new(node.label).byte()? {
                    child(self.subtree(symbol, epochs.clone(), depth)?);
                }
            }
            Tag::Sum => {
                let (usable, beneath) = (self.sum_use(symbol, &epochs), self.beneath.take());
                child(self.summarised(symbol, epochs, usable, node.label, depth)?);
                if let Some(beneath) = beneath {
                    self.beneath.insert(beneath).merge(&Summary::from_bytes(node.label)?);
                }
            }
            Tag::Span => {
                let SpanLabel { epochs, summary, .. } = SpanLabel::read(node.label)?;
                let usable = self.over(&epochs).span_use(&epochs);
                child(self.summarised(symbol, epochs, usable, summary, depth)?);
            }
            Tag::Split | Tag::Link => {
                let at = EpochLabel::read(node.label)?;
                let end = if node.tag == Tag::Link { at + 1 } else { epochs.end };
                child(self.subtree(symbol, epochs.start..at, depth)?);
                child(self.subtree(symbol, at..end, depth)?);
            }
            Tag::Page if self.pass.plan.uses_bars => {
                child(self.subtree(symbol, epochs, depth)?);
                child(self.closed()?);
            }
            Tag::Page => {
                child(self.closed()?);
                child(self.subtree(symbol, epochs, depth)?);
            }
            Tag::Ladders => {
                let (present, above) = (Reader::new(node.label).byte()?, self.above.take());
                self.climbed =
                    climb_ladders(self.reader, &mut self.work, &self.pass, present, above, &mut child)?;
                child(self.beside_ladders(symbol, epochs, present & 1 << Axis::Qty as u8 != 0, depth)?);
            }
            Tag::Bar => {
                let (at, stats) = read_bar(node.label)?;
                child(self.subtree(symbol, epochs.start..at, depth)?);
                if self.pass.reads_bar(at) {
                    self.note(Finding { symbol, epochs: at..at + 1, found: Found::Stats(stats, None) });
                }
            }
            Tag::Column => {
                let mut labels = [node.label, &[], &[]];
                let further = &mut labels[1..self.pass.columns];
                for label in &mut *further {
                    *label = self.reader.blob()?;
                }
                let above = |rest, label: &&[u8]| Node { tag: Tag::Column, label }.digest(&[rest]);
                child(further.iter().rfold(self.closed()?, above));
                self.note(Finding { symbol, epochs, found: Found::Columns(labels) });
            }
            _ => return Err(Rejection::Shape("a node is out of place")),
        }
        Ok(hasher.finish())
    }

    /// The pass that judges a node over `epochs`.
    #[inline]
    pub(super) fn over(&mut self, epochs: &Range<u64>) -> &Pass<'a> {
        self.pass.is_over_hole = self.holes.any_in(epochs);
        &self.pass
    }

    #[inline]
    fn sum_use(&mut self, symbol: &str, epochs: &Range<u64>) -> Use {
        let one_symbol = !self.naming.is_market(symbol);
        self.over(epochs).sum_use(one_symbol)
    }

    /// Reads the digest of a subtree that the proof does not open.
    pub fn closed(&mut self) -> Result<Digest, Rejection> {
        Ok(Digest::decode(self.reader)?)
    }

    /// Reads the child of a summary that the proof leaves out.
    fn opened_sum(&mut self, symbol: &'a str, epochs: Range<u64>, depth: u32) -> Result<Digest, Rejection> {
        let outer = self.beneath.replace(Box::new(Summary::EMPTY));
        self.above = None;
        let usable = self.sum_use(symbol, &epochs);
        let child = self.subtree(symbol, epochs, depth)?;
        let own = std::mem::replace(&mut self.beneath, outer).expect("each node leaves one as it found one");
        self.beneath.iter_mut().for_each(|outer| outer.merge(&own));
        let mut label = Vec::with_capacity(128);
        own.encode(&mut label);
        if !self.pass.opens(usable, &label)? {
            return Err(Rejection::Shape("a summary is opened for nothing"));
        }
        Ok(Node { tag: Tag::Sum, label: &label }.digest(&[child]))
    }

    /// Reads the last child of a node of ladders: their trades by time, which beside a ladder by quantity are paired
    /// with its extremes.
    fn beside_ladders(
        &mut self,
        symbol: &'a str,
        epochs: Range<u64>,
        has_extremes: bool,
        depth: u32,
    ) -> Result<Digest, Rejection> {
        let Some(stats) = &mut self.climbed else {
            let extremes = has_extremes.then(|| self.closed()).transpose()?;
            let by_time = self.subtree(symbol, epochs, depth)?;
            return Ok(extremes.map_or(by_time, |extremes| pair(&extremes, &by_time)));
        };
        if self.pass.plan.columns == 1 {
            return self.closed();
        }
        let (extremes, filter) = (self.reader.blob()?, &self.pass.plan.filter);
        read_leaf(extremes, |trade| {
            if filter.matches(trade.price, trade.qty, trade.side) {
                stats.merge(&Stats { sums: Default::default(), ..trade.stats() });
            }
        })?;
        Ok(pair(&Digest::of(Tag::Extremes, extremes), &self.closed()?))
    }

    /// Reads the one child of a node with a summary.
    fn summarised(
        &mut self,
        symbol: &'a str,
        epochs: Range<u64>,
        usable: Use,
        summary: &'a [u8],
        depth: u32,
    ) -> Result<Digest, Rejection> {
        let verdict = self.pass.verdict(usable, summary)?;
        let (digest, counted) = match verdict {
            Verdict::Skip => (self.closed()?, None),
            Verdict::Count(stats) => (self.closed()?, Some(stats)),
            Verdict::Open => {
                self.above = Some((usable, summary));
                let digest = self.subtree(symbol, epochs.clone(), depth)?;
                (digest, self.climbed.take().filter(|_| usable != Use::Begun))
            }
        };
        if let Some(stats) = counted {
            let found = Found::Stats(stats, (usable == Use::Hold).then_some(digest));
            self.note(Finding { symbol, epochs, found });
        }
        Ok(digest)
    }
}

//! Reads the sums that a filter matches from a ladder, opening only the parts that its bounds fall in.

use super::work::Work;
use crate::codec::{Encoded, Reader};
use crate::proof::ladder::{Axis, Coding, Rung, SHORT_RUNGS};
use crate::proof::node::Node;
use crate::proof::pass::{Pass, Use};
use crate::proof::stats::{Stats, Sums};
use crate::proof::summary::Summary;
use crate::query::{Filter, Overlap};
use crate::{Digest, Rejection, Tag};

/// Deeper than any genuine ladder.
const MAX_DEPTH: u32 = 64;
/// So many bytes of rungs count as one more node.
const RUNG_BYTES_A_NODE: usize = 8;

/// Reads the ladders that have a bit in `present`, and passes `each` their digests. Returns the matching trades' sums
/// if one of them settles the summary `above`.
pub(super) fn climb_ladders(
    reader: &mut Reader<'_>,
    work: &mut Work,
    pass: &Pass<'_>,
    present: u8,
    above: Option<(Use, &[u8])>,
    mut each: impl FnMut(Digest),
) -> Result<Option<Stats>, Rejection> {
    let above = above
        .map(|(usable, label)| Summary::from_bytes(label).map(|summary| (usable, summary)))
        .transpose()?;
    let wanted =
        above.and_then(|(usable, summary)| Some((pass.axis(usable, &summary.total().bounds())?, summary)));
    let mut settled = None;
    for axis in Axis::ALL.into_iter().filter(|axis| present & 1 << *axis as u8 != 0) {
        let Some((_, summary)) = wanted.as_ref().filter(|(wanted, _)| *wanted == axis) else {
            each(Digest::decode(reader)?);
            continue;
        };
        let mut climb = Climb {
            coding: Coding::new(axis, summary),
            filter: &pass.plan.filter,
            sums: Some(Sums::default()),
            work,
        };
        each(climb.part(reader, &Rung::whole(axis, summary), 0)?);
        settled = climb.sums;
    }
    Ok(settled.map(|sums| Stats { sums, ..Stats::EMPTY }))
}

struct Climb<'a> {
    coding: Coding,
    filter: &'a Filter,
    sums: Option<Sums>,
    work: &'a mut Work,
}

impl Climb<'_> {
    /// Counts a rung that matches, and says whether its bounds have settled it either way.
    fn settles(&mut self, rung: &Rung) -> bool {
        let overlap = self.coding.axis.overlap(self.filter, rung.low..=rung.high);
        for (side, wanted) in rung.sides.iter().zip(self.filter.sides) {
            self.sums = self
                .sums
                .map(|sums| if wanted && overlap == Overlap::Inside { sums.plus(side) } else { sums });
        }
        overlap != Overlap::Cut
    }

    /// Reads the subtree that divides `whole`.
    fn part(&mut self, reader: &mut Reader<'_>, whole: &Rung, depth: u32) -> Result<Digest, Rejection> {
        if self.settles(whole) {
            return Ok(Digest::decode(reader)?);
        }
        let unread = reader.rest().len();
        let short =
            reader.skip(SHORT_RUNGS).then(|| self.coding.lengthen(whole.low, reader.blob()?)).transpose()?;
        let node =
            short.as_ref().map_or_else(|| Node::read(reader), |label| Ok(Node { tag: Tag::Rungs, label }))?;
        self.work.spend(1 + (unread - reader.rest().len()) / RUNG_BYTES_A_NODE)?;
        let (label, mut floor) = (&mut Reader::new(node.label), whole.low);
        match node.tag {
            Tag::Fork if depth < MAX_DEPTH => {
                let upper = self.coding.read(floor, label)?;
                let lower = self.part(reader, &whole.below(&upper), depth + 1)?;
                Ok(node.digest(&[lower, self.part(reader, &upper, depth + 1)?]))
            }
            Tag::Rungs => {
                while !label.is_empty() {
                    let rung = self.coding.read(floor, label)?;
                    if !self.settles(&rung) {
                        self.sums = None;
                    }
                    floor = rung.high;
                }
                Ok(node.digest(&[]))
            }
            _ => Err(Rejection::Shape("a node is out of place")),
        }
    }
}

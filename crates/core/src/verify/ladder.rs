//! Reads the sums that a filter matches from a ladder, opening only the parts that its bounds fall in.

use crate::codec::{Encoded, Reader};
use crate::proof::ladder::{Axis, Coding, Rung};
use crate::proof::node::Node;
use crate::proof::stats::Sums;
use crate::proof::summary::Summary;
use crate::query::{Filter, Overlap};
use crate::{Digest, Rejection, Tag};

/// Deeper than any genuine ladder.
const MAX_DEPTH: u32 = 64;

/// Returns the digest of the ladder under `summary`, and the matching sums unless the filter cuts a rung.
pub(super) fn climb(
    reader: &mut Reader<'_>,
    axis: Axis,
    summary: &Summary,
    filter: &Filter,
) -> Result<(Digest, Option<Sums>), Rejection> {
    let mut climb = Climb { coding: Coding::new(axis, summary), filter, sums: Some(Sums::default()) };
    Ok((climb.part(reader, &Rung::whole(axis, summary), 0)?, climb.sums))
}

struct Climb<'a> {
    coding: Coding,
    filter: &'a Filter,
    sums: Option<Sums>,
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
        let node = Node::read(reader)?;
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

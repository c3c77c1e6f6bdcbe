//! One lane's part of a window, as stats between edges. High, low and open cannot be subtracted, so the
//! pieces lie in two stacks: each step then costs what entered and left, whatever the window's length.

use std::ops::Range;

use crate::proof::stats::{Mark, Stats};
use crate::{Digest, Fetch};

/// The matching trades of some epochs.
#[derive(Clone, Debug)]
pub(super) struct Piece {
    pub epochs: Range<u64>,
    pub stats: Stats,
    /// For a node of the first window that a later window may start in: the digest to split it by.
    pub held: Option<Box<Digest>>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Pieces {
    /// The oldest piece last.
    older: Vec<Piece>,
    /// For each of `older`, its stats merged with those before it in the list.
    older_totals: Vec<Stats>,
    /// The newest piece last. None is held once the first window is whole.
    newer: Vec<Piece>,
    newer_total: Option<Stats>,
}

impl Pieces {
    /// Appends a piece that is newer than all others, joining it to the last if no window starts between them.
    /// `next_start` gives the first start of a window after an edge.
    pub fn push(&mut self, piece: Piece, next_start: impl Fn(u64) -> u64) {
        self.newer_total.get_or_insert(Stats::EMPTY).merge(&piece.stats);
        append(&mut self.newer, piece, next_start);
    }

    #[inline]
    pub fn fetch_ahead<F: Fetch>(&self) {
        F::all(&self.older[self.older.len().saturating_sub(2)..]);
        self.older_totals.iter().nth_back(1).map(F::one);
        self.newer.last().map(F::one);
    }

    pub fn is_empty(&self) -> bool {
        self.older.is_empty() && self.newer.is_empty()
    }

    /// Moves every piece to the older stack. Call it when that is empty.
    pub fn turn_over(&mut self) {
        self.newer_total = None;
        for piece in std::mem::take(&mut self.newer).into_iter().rev() {
            self.push_older(piece);
        }
    }

    fn push_older(&mut self, piece: Piece) {
        let mut total = piece.stats;
        total.merge(self.older_totals.last().unwrap_or(&Stats::EMPTY));
        self.older_totals.push(total);
        self.older.push(piece);
    }

    fn pop_older_if(&mut self, condition: impl FnOnce(&Piece) -> bool) -> Option<Piece> {
        let piece = self.older.pop_if(|piece| condition(piece))?;
        self.older_totals.pop();
        Some(piece)
    }

    /// The held nodes that start before `edge`, oldest first. Each has the start of the next piece of the first window.
    pub fn held_before(&self, edge: u64) -> impl Iterator<Item = (&Range<u64>, &Digest, u64)> {
        let nexts = self.older.iter().rev().skip(1).map(|next| next.epochs.start).chain([u64::MAX]);
        let pieces = self.older.iter().rev().take_while(move |piece| piece.epochs.start < edge);
        pieces.zip(nexts).filter_map(|(piece, next)| Some((&piece.epochs, piece.held.as_deref()?, next)))
    }

    /// Replaces the held node over `epochs` by its parts, which are oldest first.
    pub fn split(&mut self, epochs: &Range<u64>, parts: Vec<Piece>) {
        let before: Vec<Piece> =
            std::iter::from_fn(|| self.pop_older_if(|piece| piece.epochs.start < epochs.start)).collect();
        self.pop_older_if(|_| true);
        for piece in before.into_iter().chain(parts).rev() {
            self.push_older(piece);
        }
    }

    /// Drops the pieces before `start`, and returns the stats of the rest. `left` becomes the last trade dropped.
    pub fn slide(&mut self, start: u64, left: &mut Mark) -> Stats {
        while let Some(piece) = self.pop_older_if(|piece| piece.epochs.end <= start) {
            *left = piece.stats.close;
        }
        if self.older.is_empty() && self.newer.first().is_some_and(|piece| piece.epochs.end <= start) {
            self.turn_over();
            return self.slide(start, left);
        }
        let mut total = self.newer_total.unwrap_or(Stats::EMPTY);
        total.merge(self.older_totals.last().unwrap_or(&Stats::EMPTY));
        total
    }
}

/// Appends `piece` to a list in the order of time, as [`Pieces::push`] does.
pub(super) fn append(pieces: &mut Vec<Piece>, piece: Piece, next_start: impl Fn(u64) -> u64) {
    match pieces.last_mut() {
        Some(last)
            if last.held.is_none()
                && piece.held.is_none()
                && next_start(last.epochs.start) >= piece.epochs.end =>
        {
            last.epochs.end = piece.epochs.end;
            last.stats.merge(&piece.stats);
        }
        _ => pieces.push(piece),
    }
}

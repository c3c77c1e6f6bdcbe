//! What an input has in common with its copies: how it begins, and samples of its rows.
//!
//! Other flags leave the first rows' text as it is, another spelling their trades, and an edit most of the samples.

use std::collections::VecDeque;

use sha2::{Digest, Sha256};
use tickproof_publisher::protocol::Proposal;
use tickproof_publisher::{Beginning, TradeBatch, pipe_name};

use super::names::encode;
use crate::trade_file::Row;

/// A trade with no ref may recur by chance, so its sample covers this many rows, with their ignored fields.
const RUN_ROWS: usize = 16;

#[derive(Clone, Default)]
pub struct Likeness {
    rows: u64,
    first: TradeBatch,
    text: crc32fast::Hasher,
    text_checksums: Vec<u32>,
    /// The last [`RUN_ROWS`] trades, encoded, each with its checksum.
    run: VecDeque<(Vec<u8>, u32)>,
    /// The two highest checksums that a row or a run has had, the lower first.
    highest: [u32; 2],
    samples: Vec<u64>,
}

impl Likeness {
    pub fn add(&mut self, row: &Row<'_>) {
        self.rows += 1;
        self.sample(row);
        if self.rows > Beginning::ROWS {
            return;
        }
        self.first.push_as(row.kind, &row.trade);
        self.text.update(&row.plain_text());
        // A line with no end may yet grow, so it counts only if there is no other.
        if self.rows.is_power_of_two() && (row.is_ended || self.rows == 1) {
            self.text_checksums.push(self.text.clone().finalize());
        }
    }

    /// Keeps the first rows, and each whose checksum is among the two highest so far. The rows themselves decide that, and not
    /// their places, so a copy that has lost or gained rows keeps mostly the same ones.
    fn sample(&mut self, row: &Row<'_>) {
        let is_full = self.run.len() == RUN_ROWS;
        let (mut trade, _) = self.run.pop_front_if(|_| is_full).unwrap_or_default();
        encode(&mut trade, &row.trade);
        if row.trade.reference.is_empty() {
            row.others().for_each(|field| trade.extend(field));
        }
        let checksum = crc32fast::hash(&trade);
        self.run.push_back((trade, checksum));
        let length = if row.trade.reference.is_empty() { RUN_ROWS } else { 1 };
        let Some(run) = self.run.len().checked_sub(length).map(|start| self.run.range(start..)) else {
            return;
        };
        // One price and size can trade many times in a row, on any day.
        if run.clone().zip(run.clone().skip(1)).filter(|(row, next)| row.1 != next.1).count() < length / 2 {
            return;
        }
        let checksum = run.clone().fold(0_u32, |sum, (_, checksum)| sum.rotate_left(7) ^ checksum);
        let is_high = checksum > self.highest[0] && checksum != self.highest[1];
        if is_high {
            self.highest = [checksum.min(self.highest[1]), checksum.max(self.highest[1])];
        }
        let most = if is_high { Proposal::MAX_SAMPLES } else { Beginning::ROWS as usize };
        if self.samples.len() < most {
            self.samples.push(number(run.map(|(trade, _)| trade).fold(Sha256::new(), Sha256::chain_update)));
        }
    }

    pub fn beginnings(&self) -> [Beginning; 2] {
        [Beginning::new(&self.text_checksums), Beginning::of(&self.first.clone().into_rows(1))]
    }

    /// `None` if there is no row.
    pub fn proposal(&self, stream: &str, resumes: bool) -> Option<Proposal> {
        let (first, samples) = (self.first.clone().into_rows(1), self.samples.clone());
        (self.rows > 0).then(|| Proposal { stream: stream.into(), resumes, first, samples })
    }

    /// Pipes with the same first rows would refuse each other, so they can share a stream.
    pub fn pipe_name(&self) -> String {
        pipe_name(number(Sha256::new_with_prefix(self.first.clone().into_rows(1).trades)))
    }
}

fn number(hash: Sha256) -> u64 {
    u64::from_le_bytes(*hash.finalize().first_chunk().expect("a hash is longer"))
}

//! Samples of a file's trades, by which it is recognised after an edit, wherever that was.
//!
//! They are the lowest checksums of its rows, or runs of them, so two files that are mostly the same choose mostly the same.

use std::collections::BTreeSet;

use tickproof_publisher::protocol::Listed;

/// A file with fewer rows is sampled row by row, since one edit would spoil too many of its runs.
pub const LONG_FILE_ROWS: u64 = 64;

/// Single trades recur from day to day, and runs of this many do not.
const RUN_ROWS: usize = 16;

/// The first run ends here, so that it has none of the eight rows that the exchange's own comparison needs.
const FIRST_RUN_END: u64 = 8 + RUN_ROWS as u64;

/// How many fit into a stream's name.
const NAMED: usize = 8;

/// How many are compared with other files' samples, which still finds a file that has grown a hundredfold.
const KEPT: usize = 4096;

/// Comes before them in a stream's name.
const MARK: char = '+';

#[derive(Default)]
pub struct Samples {
    rows: u64,
    /// The checksums of the last rows.
    run: [[u8; 4]; RUN_ROWS],
    /// Of the trades that have a ref, which no other day repeats.
    with_refs: Lowest,
    /// With their ignored columns, such as a time, which may be all that tells two short files apart.
    first_rows: Lowest,
    runs: Lowest,
}

#[derive(Default)]
struct Lowest(BTreeSet<u32>);

impl Lowest {
    fn add(&mut self, checksum: u32) {
        if self.0.len() < KEPT {
            self.0.insert(checksum);
        } else if self.0.last() > Some(&checksum) && self.0.insert(checksum) {
            self.0.pop_last();
        }
    }

    /// Whether it has had about as many different checksums as `all`. They are spread evenly, so the highest that is
    /// kept shows how many.
    fn has_most_of(&self, all: u64) -> bool {
        let distinct = match self.0.last() {
            Some(highest) if self.0.len() == KEPT => ((KEPT as u64) << 32) / u64::from(*highest),
            _ => self.0.len() as u64,
        };
        distinct * 4 >= all * 3
    }
}

impl Samples {
    pub fn add<'a>(&mut self, trade: &[u8], has_ref: bool, others: impl Iterator<Item = &'a [u8]>) {
        let checksum = crc32fast::hash(trade);
        self.rows += 1;
        self.run.rotate_right(1);
        self.run[0] = checksum.to_le_bytes();
        if has_ref {
            self.with_refs.add(checksum);
        }
        if self.rows < 2 * LONG_FILE_ROWS {
            let mut row = crc32fast::Hasher::new_with_initial(checksum);
            others.for_each(|field| row.update(field));
            self.first_rows.add(row.finalize());
        }
        if self.rows >= FIRST_RUN_END {
            self.runs.add(crc32fast::hash(self.run.as_flattened()));
        }
    }

    /// The end of the file's stream's name. It is empty if the file often repeats itself, as then would any other
    /// day of its market.
    pub fn suffix(&self) -> String {
        let without_refs = match self.rows {
            ..LONG_FILE_ROWS => (&self.first_rows, self.rows),
            _ => (&self.runs, self.rows + 1 - FIRST_RUN_END),
        };
        let own =
            [(&self.with_refs, self.rows), without_refs].into_iter().find(|(own, all)| own.has_most_of(*all));
        let digits = |own: &Lowest| String::from_iter(own.0.iter().take(NAMED).map(|it| format!("{it:08x}")));
        own.map(|(own, _)| format!("{MARK}{}", digits(own))).unwrap_or_default()
    }

    /// Whether this file has enough of the samples in the name of another's stream: half if they have refs, and
    /// otherwise two thirds.
    pub fn resemble(&self, stream: &Listed) -> bool {
        let samples = stream.name.rsplit_once(MARK).and_then(|(_, samples)| hex::decode(samples).ok());
        let samples = samples.unwrap_or_default();
        let samples = samples.as_chunks().0.iter().map(|sample| u32::from_be_bytes(*sample));
        let has = |own: &Lowest, sixths: usize| {
            let shared = samples.clone().filter(|sample| own.0.contains(sample)).count();
            shared > 1 && shared * 6 >= samples.len() * sixths
        };
        // A far longer file may well hold a short one's few trades by chance.
        let is_as_short = self.rows <= 2 * stream.summary.rows;
        stream.summary.rows > 0
            && (has(&self.with_refs, 3) || has(&self.runs, 4) || is_as_short && has(&self.first_rows, 4))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use tickproof_publisher::protocol::Summary;

    use super::*;

    fn resembles(file: &[u32], earlier: &[u32]) -> bool {
        let [file, earlier] = [file, earlier].map(|trades| {
            let mut samples = Samples::default();
            trades.iter().for_each(|trade| samples.add(&trade.to_le_bytes(), false, [].into_iter()));
            samples
        });
        let summary = Summary { rows: earlier.rows, ..Summary::default() };
        file.resemble(&Listed { name: earlier.suffix(), first_kept_row: 1, summary })
    }

    #[test]
    fn a_file_is_recognised_whichever_of_its_first_rows_has_changed() {
        for (rows, changed) in (3..150).chain([20_000]).flat_map(|rows| (0..8).map(move |row| (rows, row))) {
            let earlier = Vec::from_iter(0..rows);
            let file = Vec::from_iter(earlier.iter().map(|&row| if row == changed { rows } else { row }));
            assert!(resembles(&file, &earlier), "row {changed} of {rows}");
        }
    }

    #[test]
    fn two_days_of_one_market_are_not_alike_however_few_different_trades_it_has() {
        let mut random = StdRng::seed_from_u64(0);
        for (kinds, rows) in
            [1, 2, 3, 10, 500].into_iter().flat_map(|it| [(it, 30), (it, 200), (it, 200_000)])
        {
            let mut day = || Vec::from_iter((0..rows).map(|_| random.random_range(0..kinds)));
            assert!(!resembles(&day(), &day()), "{rows} rows of {kinds} kinds");
        }
        assert!(!resembles(&Vec::from_iter(0..40), &[7, 9]) && !resembles(&[1, 2], &[1, 3]));
    }
}

//! Samples of a file's trades, by which it is recognised after an edit, wherever that was.
//!
//! They are the lowest checksums of its rows, or runs of them, so two files that are mostly the same choose mostly the same.

use std::collections::{BTreeSet, HashMap};

use tickproof_publisher::protocol::Listed;

/// A file with fewer rows is sampled row by row, since one edit would spoil too many of its runs.
pub const LONG_FILE_ROWS: u64 = 64;

/// Single trades recur from day to day, and runs of this many do not.
const RUN_ROWS: usize = 16;

/// The first run ends here, so that it has none of the eight rows that the exchange's own comparison needs.
const FIRST_RUN_END: u64 = 8 + RUN_ROWS as u64;

/// How many fit into a stream's name.
const NAMED: usize = 8;

/// How many are kept, to count the different ones by.
const KEPT: usize = 4096;

/// Fewer different refs are hardly ids or times.
const FEWEST_REFS: u64 = 8;

/// Comes before them in a stream's name.
const MARK: char = '+';

/// What a checksum is of.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    /// A trade that has a ref, which no other day repeats.
    WithRef,
    /// A trade with its ignored columns, such as a time, which may be all that tells two short files apart.
    Row,
    Run,
}

/// Works out the checksums that end at each row.
#[derive(Default)]
struct Checksums {
    rows: u64,
    /// Those of the last trades.
    run: [[u8; 4]; RUN_ROWS],
}

impl Checksums {
    fn next<'a>(
        &mut self,
        trade: &[u8],
        reference: &str,
        others: impl Iterator<Item = &'a [u8]>,
    ) -> impl Iterator<Item = (Kind, u32)> {
        let checksum = crc32fast::hash(trade);
        self.rows += 1;
        self.run.rotate_right(1);
        self.run[0] = checksum.to_le_bytes();
        let mut row = crc32fast::Hasher::new_with_initial(checksum);
        others.for_each(|field| row.update(field));
        let with_ref = (!reference.is_empty()).then_some((Kind::WithRef, checksum));
        let run = (self.rows >= FIRST_RUN_END).then(|| (Kind::Run, crc32fast::hash(self.run.as_flattened())));
        [with_ref, Some((Kind::Row, row.finalize())), run].into_iter().flatten()
    }
}

#[derive(Default)]
pub struct Samples {
    checksums: Checksums,
    /// Of each [`Kind`].
    lowest: [Lowest; 3],
    refs: Lowest,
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

    /// About how many different checksums it has had. They are spread evenly, so the highest that is kept shows that.
    fn distinct(&self) -> u64 {
        match self.0.last() {
            Some(highest) if self.0.len() == KEPT => ((KEPT as u64) << 32) / u64::from(*highest),
            _ => self.0.len() as u64,
        }
    }
}

impl Samples {
    pub fn add<'a>(&mut self, trade: &[u8], reference: &str, others: impl Iterator<Item = &'a [u8]>) {
        for (kind, checksum) in self.checksums.next(trade, reference, others) {
            self.lowest[kind as usize].add(checksum);
        }
        if !reference.is_empty() {
            self.refs.add(crc32fast::hash(reference.as_bytes()));
        }
    }

    fn are_mostly_distinct(&self, kind: Kind, all: u64) -> bool {
        self.lowest[kind as usize].distinct() * 4 >= all * 3
    }

    /// Times in seconds or minutes do, although many trades share each. The name of a desk or a venue does not.
    fn refs_tell_days_apart(&self) -> bool {
        let rows = self.checksums.rows;
        self.are_mostly_distinct(Kind::WithRef, rows) || self.refs.distinct() >= rows.isqrt().max(FEWEST_REFS)
    }

    /// The end of the file's stream's name. It is empty if the file often repeats itself, as then would any other
    /// day of its market.
    pub fn suffix(&self) -> String {
        let kind = match self.checksums.rows {
            _ if self.refs_tell_days_apart() => Kind::WithRef,
            rows @ ..LONG_FILE_ROWS if self.are_mostly_distinct(Kind::Row, rows) => Kind::Row,
            rows @ LONG_FILE_ROWS.. if self.are_mostly_distinct(Kind::Run, rows + 1 - FIRST_RUN_END) => {
                Kind::Run
            }
            _ => return String::new(),
        };
        // A byte with a short file's length takes the last one's place, since its stream may have only some of its rows.
        let length = (kind == Kind::Row).then(|| format!("{:02x}", self.checksums.rows));
        let lowest = self.lowest[kind as usize].0.iter().take(NAMED - usize::from(length.is_some()));
        format!("{MARK}{}", String::from_iter(lowest.map(|it| format!("{it:08x}")).chain(length)))
    }
}

/// Looks through a file for the samples in the names of other files' streams.
pub struct Search<'a> {
    /// Each with its samples, and the rows that its file is known to have.
    streams: Vec<(&'a Listed, Vec<u32>, u64)>,
    /// For each sample and each [`Kind`], the first and the last row that has it.
    found: HashMap<u32, [Option<(u64, u64)>; 3]>,
    checksums: Checksums,
}

impl<'a> Search<'a> {
    pub fn new(streams: &'a [Listed]) -> Self {
        let with_samples = |stream: &'a Listed| {
            let suffix = hex::decode(stream.name.rsplit_once(MARK)?.1).ok()?;
            let (samples, length) = suffix.as_chunks();
            let length = length.first().map_or(0, |rows| u64::from(*rows)).max(stream.summary.rows);
            Some((stream, samples.iter().copied().map(u32::from_be_bytes).collect(), length))
        };
        let streams: Vec<(_, Vec<_>, _)> = streams.iter().filter_map(with_samples).collect();
        let found = streams.iter().flat_map(|(_, samples, _)| samples).map(|it| (*it, [None; 3])).collect();
        Self { streams, found, checksums: Checksums::default() }
    }

    /// Takes the file's next row. False if there is nothing to look for.
    pub fn add<'b>(&mut self, trade: &[u8], reference: &str, others: impl Iterator<Item = &'b [u8]>) -> bool {
        let row = self.checksums.rows;
        for (kind, checksum) in self.checksums.next(trade, reference, others) {
            if let Some(found) = self.found.get_mut(&checksum) {
                found[kind as usize].get_or_insert((row, row)).1 = row;
            }
        }
        !self.found.is_empty()
    }

    /// The streams of whose samples the file, which has these of its `own`, has enough: half if they have refs, and otherwise
    /// two thirds.
    pub fn finish(self, own: &Samples) -> Vec<&'a Listed> {
        let resembles = |(_, samples, length): &&(&Listed, Vec<u32>, u64)| {
            let spans = |kind: Kind| {
                samples.iter().filter_map(|it| self.found[it][kind as usize]).collect::<Vec<_>>()
            };
            let is_enough = |shared: usize, sixths: usize| shared > 1 && shared * 6 >= samples.len() * sixths;
            // A far longer file may well hold a short one's few trades by chance, but not in one stretch and nowhere else.
            let (rows, reach) = (spans(Kind::Row), 2 * length);
            let within =
                |start| rows.iter().filter(|(first, last)| start <= *first && *last < start + reach).count();
            let together = rows.iter().map(|(first, _)| within(*first)).max().unwrap_or(0);
            own.refs_tell_days_apart() && is_enough(spans(Kind::WithRef).len(), 3)
                || is_enough(spans(Kind::Run).len(), 4)
                || is_enough(together, 4) && (together > 2 || self.checksums.rows <= reach)
        };
        self.streams.iter().filter(resembles).map(|(stream, ..)| *stream).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use tickproof_publisher::protocol::Summary;

    use super::*;

    /// Each row is a trade, whose ref is what `reference` makes of it.
    fn resembles_with(file: &[u32], earlier: &[u32], reference: fn(u32) -> String) -> bool {
        let [own, other] = [file, earlier].map(|trades| {
            let mut samples = Samples::default();
            trades
                .iter()
                .for_each(|trade| samples.add(&trade.to_le_bytes(), &reference(*trade), [].into_iter()));
            samples
        });
        let summary = Summary { rows: earlier.len() as u64, ..Summary::default() };
        let streams = [Listed { name: other.suffix(), first_kept_row: 1, summary }];
        let mut search = Search::new(&streams);
        file.iter().all(|trade| search.add(&trade.to_le_bytes(), &reference(*trade), [].into_iter()));
        !search.finish(&own).is_empty()
    }

    fn resembles(file: &[u32], earlier: &[u32]) -> bool {
        resembles_with(file, earlier, |_| String::new())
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
    #[should_panic = "they are taken for one"]
    fn known_issue_two_days_of_a_still_market_are_not_alike_although_their_refs_recur() {
        let mut random = StdRng::seed_from_u64(0);
        // Each of 400 minutes has 50 trades, of 10 kinds.
        let mut day = || Vec::from_iter((0..20_000).map(|row| row / 50 * 10 + random.random_range(0..10)));
        let (monday, tuesday) = (day(), day());
        assert!(!resembles(&tuesday, &monday));
        assert!(
            !resembles_with(&tuesday, &monday, |trade| (trade / 10).to_string()),
            "they are taken for one"
        );
    }

    #[test]
    fn two_days_of_one_market_are_not_alike_however_few_different_trades_it_has() {
        let mut random = StdRng::seed_from_u64(0);
        for (kinds, rows) in
            [1, 2, 3, 10, 500].into_iter().flat_map(|it| [(it, 30), (it, 200), (it, 200_000)])
        {
            let mut day = || Vec::from_iter((0..rows).map(|_| random.random_range(0..kinds)));
            assert!(!resembles(&day(), &day()), "{rows} rows of {kinds} kinds");
            assert!(!resembles(&day(), &day()[..20]), "{rows} rows of {kinds} kinds, after a short day");
            // Where trades hardly recur, any ref is trusted.
            assert!(kinds > rows || !resembles_with(&day(), &day(), |trade| format!("desk {}", trade % 5)));
        }
        assert!(!resembles(&Vec::from_iter(0..40), &[7, 9]) && !resembles(&[1, 2], &[1, 3]));
    }
}

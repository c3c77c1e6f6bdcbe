//! The name that `tickproof publish` gives the stream of a file that the user has not named.

/// The parts of `file-TRADES~OTHERS-ROWS-BYTES`. Release 0.3.0 wrote something else after `OTHERS`, and earlier ones
/// stopped after `TRADES`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileName<'a> {
    /// `file-` and a hash of the trades.
    pub trades: &'a str,
    /// A hash of the title and the ignored columns.
    pub others: Option<&'a str>,
    /// How many trades the file has.
    pub rows: Option<u64>,
    /// A hash of the file's bytes, which no flag changes.
    pub bytes: Option<&'a str>,
}

impl<'a> FileName<'a> {
    /// `None` for a name of any other form.
    pub fn parse(name: &'a str) -> Option<Self> {
        let (trades, rest) = name.split_once('~').unwrap_or((name, ""));
        let hash = trades.strip_prefix("file-")?;
        let mut later = rest.split('-').skip(1);
        let (rows, bytes) = (later.next().and_then(|rows| rows.parse().ok()), later.next());
        let is_hash = hash.len() == 32 && hash.bytes().all(|byte| byte.is_ascii_hexdigit());
        is_hash.then_some(Self { trades, others: rest.get(..16), rows, bytes })
    }

    /// Two files that share one of these hold the same trades, or are one file that was read in two ways. The exchange
    /// remembers them as names once it has forgotten the stream.
    pub fn hashes(self) -> impl Iterator<Item = &'a str> {
        [self.trades].into_iter().chain(self.bytes)
    }
}

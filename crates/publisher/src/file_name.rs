//! The names that `tickproof publish` made up, until release 0.4.0, for the streams that the user had not named.

/// Whether the command has made this name up, so that it does not say that the stream's rows differ from any others.
pub fn is_unnamed(name: &str) -> bool {
    let is_number = |digits: &str| digits.len() == 16 && digits.bytes().all(|byte| byte.is_ascii_hexdigit());
    name.strip_prefix("pipe-").is_some_and(is_number) || FileName::parse(name).is_some()
}

/// The parts of `file-TRADES~OTHERS-ROWS`. Release 0.3.0 wrote `.TEXT` and more after `OTHERS`, and earlier ones
/// stopped after `TRADES`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileName<'a> {
    /// `file-` and a hash of the trades.
    pub trades: &'a str,
    /// A hash of the title and the ignored columns.
    pub others: Option<&'a str>,
    /// How many trades the file has.
    pub rows: Option<u64>,
    /// A hash of the first rows' text and of the number of rows.
    pub text: Option<&'a str>,
}

impl<'a> FileName<'a> {
    /// `None` for a name of any other form.
    pub fn parse(name: &'a str) -> Option<Self> {
        let (trades, rest) = name.split_once('~').unwrap_or((name, ""));
        let hash = trades.strip_prefix("file-")?;
        let rows = rest.split('-').nth(1).and_then(|rows| rows.parse().ok());
        let text = rest.split_once('.').and_then(|(_, later)| later.get(..8));
        let is_hash = hash.len() == 32 && hash.bytes().all(|byte| byte.is_ascii_hexdigit());
        is_hash.then_some(Self { trades, others: rest.get(..16), rows, text })
    }
}

//! What a file cannot say about itself, and the user says with flags.

use std::collections::HashSet;
use std::path::Path;
use std::str::FromStr;

use encoding_rs::Encoding;
use tickproof_core::Side;
use tickproof_publisher::{KindCodes, RowRules, clean_symbol};

use super::numbers::Mark;

/// The parts of a trade, and then what says whether the row is one, and of which kind.
pub const PARTS: [&str; 7] = ["symbol", "price", "qty", "side", "ref", RowRules::ACTION, "kind"];

/// Places among [`PARTS`].
pub const SYMBOL: usize = 0;
pub const NUMBERS: [usize; 2] = [1, 2];
pub const SIDE: usize = 3;
pub const REF: usize = 4;
pub const ACTION: usize = 5;
pub const KIND: usize = 6;

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Reading the file")]
pub struct Format {
    /// The header's names for symbol, price, qty, side, ref and action, where they differ. `side=` ignores a column.
    /// A column of kinds is read only if it is named here, as in kind=COND
    #[arg(long, value_name = "symbol=A,price=B,...", default_value = "", hide_default_value = true)]
    pub(super) columns: ColumnNames,
    /// The first line is a trade. --columns then takes positions, from 1 [default: symbol=1,price=2,qty=3]
    #[arg(long)]
    pub(super) no_header: bool,
    /// The symbol of every trade, for a file without such a column
    #[arg(long, value_name = "NAME")]
    pub(super) symbol: Option<String>,
    /// What the side column's other words mean. A side is that of the party who took the other's price
    #[arg(long, value_name = "buy=B,sell=A,none=N", default_value = "", hide_default_value = true)]
    pub(super) sides: Sides,
    /// The values of the action column that mean a new trade, besides `new` and an empty one. Any other is refused
    #[arg(long, value_name = "new=T,...", default_value = "", hide_default_value = true)]
    pub(super) actions: Actions,
    /// Which kind of trade each value of the kind column means. `*` stands for all the rest, and an empty value is
    /// regular [default: the values are the kinds' own names]
    #[arg(long, value_name = "odd=I|X,regular=*", value_parser = parse_kinds)]
    pub(super) kinds: Option<KindCodes>,
    /// Refuse any symbol that this file does not list. It has one on each line
    #[arg(long, value_name = "FILE", value_parser = read_symbols)]
    pub(super) symbols: Option<HashSet<String>>,
    /// Prices are integers in units of 10^-N
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(..=18))]
    pub(super) price_scale: Option<u8>,
    /// Quantities are integers in units of 10^-N
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(..=18))]
    pub(super) qty_scale: Option<u8>,
    /// The decimal mark, for a file whose numbers can all be read both ways, as 1,500 can
    #[arg(long, value_name = "MARK")]
    pub(super) decimal: Option<Mark>,
    /// The text's encoding, such as windows-1252 [default: UTF-8, or what a byte-order mark says]
    #[arg(long, value_name = "NAME", value_parser = parse_encoding)]
    pub(super) encoding: Option<&'static Encoding>,
    /// How the text is packed [default: by the name's ending, .gz or .zst]
    #[arg(long, value_name = "KIND")]
    pub compression: Option<Compression>,
    /// No row is a total, so a field such as Total or SUM belongs to a trade
    #[arg(long)]
    pub(super) no_totals: bool,
    /// The last line is whole, even without a line end
    #[arg(long)]
    pub(super) finished: bool,
    /// Whether the rest of a line that is cut may still come.
    #[arg(skip)]
    pub may_grow: bool,
}

impl Format {
    /// Whether a column of kinds is named.
    pub fn has_kinds(&self) -> bool {
        self.columns.0[KIND].as_ref().is_some_and(|name| !name.is_empty())
    }

    pub(super) fn rules(&self) -> RowRules {
        RowRules {
            no_totals: self.no_totals,
            symbols: self.symbols.clone(),
            new_actions: self.actions.0.clone(),
            kinds: self.kinds.clone(),
        }
    }
}

fn read_symbols(path: &str) -> Result<HashSet<String>, String> {
    let text = std::fs::read_to_string(path).map_err(|error| error.to_string())?;
    let clean = |(line, symbol)| {
        clean_symbol(symbol).map(String::from).map_err(|error| format!("line {line}: {error}"))
    };
    (1..).zip(text.lines()).map(clean).collect()
}

pub(super) fn parse_kinds(text: &str) -> Result<KindCodes, String> {
    let lists: Option<Vec<_>> = text.split_terminator(',').map(|list| list.split_once('=')).collect();
    let lists = lists.ok_or("expected kinds with their values, such as odd=I|X,regular=*")?;
    let pairs = lists.into_iter().flat_map(|(kind, codes)| codes.split('|').map(move |code| (kind, code)));
    KindCodes::new(pairs).map_err(|error| error.to_string())
}

fn parse_encoding(name: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(name.as_bytes())
        .ok_or("expected a name such as windows-1252 or shift_jis")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Compression {
    Gzip,
    Zstd,
}

impl Compression {
    pub fn of(path: &Path) -> Option<Self> {
        match path.extension()?.to_str()? {
            "gz" => Some(Self::Gzip),
            "zst" => Some(Self::Zstd),
            _ => None,
        }
    }
}

/// The `key=value` pairs of a flag, each with its key's place among `keys`.
fn pairs<'a>(text: &'a str, keys: &[&str], example: &str) -> Result<Vec<(usize, &'a str)>, String> {
    let pair = |pair: &'a str| {
        let (key, value) = pair.split_once('=').ok_or_else(|| format!("expected pairs such as {example}"))?;
        let index = keys.iter().position(|known| key.trim().eq_ignore_ascii_case(known));
        Ok((index.ok_or_else(|| format!("{key:?} is none of {}", keys.join(", ")))?, value.trim()))
    };
    text.split_terminator(',').map(pair).collect()
}

/// `--columns`: for each of [`PARTS`], the column's name if it has another. An empty name is no column.
#[derive(Clone, Debug, Default)]
pub(super) struct ColumnNames(pub [Option<String>; PARTS.len()]);

impl FromStr for ColumnNames {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut names = Self::default();
        for (part, name) in pairs(text, &PARTS, "symbol=Ticker,qty=Size")? {
            if name.is_empty() && matches!(PARTS[part], "price" | "qty") {
                return Err(format!("{} needs a column", PARTS[part]));
            }
            if names.0[part].replace(name.into()).is_some() {
                return Err(format!("{} is given twice", PARTS[part]));
            }
        }
        Ok(names)
    }
}

/// `--actions`: the words for a new trade.
#[derive(Clone, Debug, Default)]
pub(super) struct Actions(Vec<String>);

impl FromStr for Actions {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Ok(Self(pairs(text, &["new"], "new=T")?.into_iter().map(|(_, word)| word.into()).collect()))
    }
}

/// `--sides`: words and what they mean. A side may have several.
#[derive(Clone, Debug, Default)]
pub(super) struct Sides(Vec<(String, Side)>);

impl FromStr for Sides {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut words: Vec<(String, Side)> = Vec::new();
        for (side, word) in pairs(text, &["none", "buy", "sell"], "buy=B,sell=A")? {
            if words.iter().any(|(earlier, _)| earlier.eq_ignore_ascii_case(word)) {
                return Err(format!("{word:?} is given twice"));
            }
            words.push((word.into(), Side::ALL[side]));
        }
        Ok(Self(words))
    }
}

impl Sides {
    fn words(&self) -> impl Iterator<Item = (&str, Side)> {
        let given = self.0.iter().map(|(word, side)| (word.as_str(), *side));
        given.chain(Side::ALL.map(|side| (side.name().unwrap_or(""), side)))
    }

    pub fn side(&self, word: &str) -> Option<Side> {
        self.words().find(|(known, _)| known.eq_ignore_ascii_case(word)).map(|(_, side)| side)
    }

    /// Whether `word` is a side, and not the beginning of another.
    pub fn is_whole(&self, word: &str) -> bool {
        let begins =
            |known: &str| known.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word));
        let side = self.side(word);
        side.is_some() && self.words().all(|(known, _)| !begins(known) || self.side(known) == side)
    }
}

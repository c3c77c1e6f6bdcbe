//! What a file cannot say about itself, and the user says with flags.

use std::collections::HashSet;
use std::io::{self, Read};
use std::path::Path;
use std::str::FromStr;

use encoding_rs::Encoding;
use encoding_rs_io::DecodeReaderBytesBuilder;
use tickproof_core::Side;
use tickproof_publisher::{KindCodes, RowRules, clean_symbol};

use super::header::Header;
use super::layout::{Columns, Layout};
use super::numbers::Mark;
use super::records::Lines;

/// The parts of a trade, and then what says whether the row is one, of which kind, where it leaves the source, and
/// up to which time the source is complete.
pub const PARTS: [&str; 9] =
    ["symbol", "price", "qty", "side", "ref", RowRules::ACTION, "kind", "position", "progress"];

/// Places among [`PARTS`].
pub const SYMBOL: usize = 0;
pub const NUMBERS: [usize; 2] = [1, 2];
pub const SIDE: usize = 3;
pub const REF: usize = 4;
pub const ACTION: usize = 5;
pub const KIND: usize = 6;
pub const POSITION: usize = 7;
pub const PROGRESS: usize = 8;

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Reading the file")]
pub struct Format {
    /// The header's names for symbol, price, qty, side, ref and action, where they differ.
    /// A column of kinds, positions or progress is read only if it is named here, as in kind=COND, position=offset or progress=time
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
    /// No row is a total, so a field such as Total or SUM belongs to a trade
    #[arg(long)]
    pub(super) no_totals: bool,
    #[command(flatten)]
    pub text: Text,
    /// Whether the rest of a line that is cut may still come.
    #[arg(skip)]
    pub may_grow: bool,
    /// The position at which the source starts.
    #[arg(skip)]
    pub after: Option<String>,
}

// The flags that mean the same for every kind of file.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Reading the file")]
pub struct Text {
    /// The columns that are not to be read, by heading, or by position from 1 where they have none. Any other is refused
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    pub(super) ignore: Vec<String>,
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
    /// The last line is whole, even without a line end
    #[arg(long)]
    pub(super) finished: bool,
}

impl Text {
    pub(super) fn lines(&self, source: impl Read + Send + 'static) -> io::Result<Lines> {
        let source: Box<dyn Read + Send> = match self.compression {
            None => Box::new(source),
            Some(Compression::Gzip) => Box::new(flate2::read::MultiGzDecoder::new(source)),
            Some(Compression::Zstd) => Box::new(zstd::Decoder::new(source)?),
        };
        // Unless asked to transcode, bytes pass unchanged, so damage in UTF-8 is reported and not replaced.
        let encoding = self.encoding.filter(|encoding| *encoding != encoding_rs::UTF_8);
        let mut decoder = DecodeReaderBytesBuilder::new();
        // Passing UTF-8 through would keep its byte-order mark from overruling a named encoding.
        decoder.encoding(encoding).utf8_passthru(encoding.is_none()).strip_bom(true).bom_override(true);
        Ok(Lines::new(Box::new(decoder.build(source))))
    }
}

impl Layout for Format {
    const ROW: &str = "a trade";
    const PARTS: &[&str] = &PARTS;
    const NUMBERS: [usize; 2] = NUMBERS;
    const SIGNED: [usize; 2] = NUMBERS;
    const USUAL_HEADER: &str = "symbol,price,qty";
    const WITHOUT_HEADER: &str =
        "give --no-header, and the columns' positions as in --columns symbol=1,price=2,qty=3";
    const UNREAD: &str = "If one can mark a cancel or a correction, name it and its values for a trade, as in \
                          --columns action=Status --actions new=Filled. If none can";

    fn text(&self) -> &Text {
        &self.text
    }

    fn given_name(&self, part: usize) -> Option<&str> {
        self.columns.0[part].as_deref().or((part >= KIND).then_some(""))
    }

    fn is_required(&self, part: usize) -> bool {
        NUMBERS.contains(&part) || part == SYMBOL && self.symbol.is_none()
    }

    fn has_header(&self) -> bool {
        !self.no_header
    }

    fn position(&self, part: usize) -> Result<usize, String> {
        let unnamed = self.columns.0.iter().all(Option::is_none) && self.symbol.is_none();
        let position = if unnamed { Some(part + 1) } else { self.name(part).parse().ok() };
        position.and_then(|position: usize| position.checked_sub(1)).ok_or_else(|| {
            let or = if part == SYMBOL { ", or --symbol NAME" } else { "" };
            format!("--no-header needs --columns {}=POSITION, counted from 1{or}", PARTS[part])
        })
    }

    fn other_remedy(&self, missing: &[usize]) -> &'static str {
        if missing.contains(&SYMBOL) { "give a file of one symbol --symbol NAME, and otherwise " } else { "" }
    }

    fn left_out(&self) -> impl Iterator<Item = &str> {
        // `action=` says that no column marks a cancel, which one of that name contradicts.
        let parts = PARTS.into_iter().zip(&self.columns.0);
        parts
            .filter(|(part, name)| *part != PARTS[ACTION] && name.as_deref() == Some(""))
            .map(|(part, _)| part)
    }

    fn settle(&self, columns: &mut Columns) -> Result<(), &'static str> {
        if self.symbol.is_some() && columns[SYMBOL].is_some() {
            return Err("it has a symbol column; leave out --symbol, or add --ignore symbol");
        }
        // A column of this name may hold a part of the trade, such as its side.
        if !self.is_needed(ACTION) && columns[..ACTION].contains(&columns[ACTION]) {
            columns[ACTION] = None;
        }
        if columns[ACTION].is_none() && !self.actions.0.is_empty() {
            return Err(
                "it has no action column for --actions to check; name one, as in --columns action=Status",
            );
        }
        Ok(())
    }

    fn is_whole(&self, header: &Header, last: usize, word: &str, is_quoted: bool) -> bool {
        let holds = |part: usize| header.columns[part] == Some(last);
        // In text, what looks like the closing quote may be the first of two that stand for one.
        let is_text = holds(SYMBOL) || holds(REF) || holds(KIND) || holds(POSITION) || holds(PROGRESS);
        let may_go_on = NUMBERS.into_iter().any(holds)
            || holds(SIDE) && !self.sides.is_whole(word)
            || holds(ACTION) && !word.eq_ignore_ascii_case("new");
        !is_text && (is_quoted || !may_go_on)
    }

    fn could_be_row<'a>(&self, text: impl Fn(usize) -> &'a str) -> bool {
        self.sides.side(text(SIDE)).is_some()
    }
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
    let lists: Option<Vec<_>> =
        split(text, ',').filter(|list| !list.is_empty()).map(|list| list.split_once('=')).collect();
    let lists = lists.ok_or("expected kinds with their values, such as odd=I|X|\"12,37\",regular=*")?;
    let pairs =
        lists.into_iter().flat_map(|(kind, codes)| split(codes, '|').map(move |code| (kind, unquoted(code))));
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

/// Splits a flag's text at each `separator` that is not within a value in double quotes.
fn split(text: &str, separator: char) -> impl Iterator<Item = &str> {
    let (mut is_quoted, mut starts_value) = (false, true);
    text.split(move |c: char| {
        is_quoted ^= c == '"' && (is_quoted || starts_value);
        starts_value = "=|,".contains(c) || starts_value && c == ' ';
        c == separator && !is_quoted
    })
}

fn unquoted(value: &str) -> &str {
    let value = value.trim();
    value.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(value)
}

/// The `key=value` pairs of a flag, each with its key's place among `keys`.
fn pairs<'a>(text: &'a str, keys: &[&str], example: &str) -> Result<Vec<(usize, &'a str)>, String> {
    let pair = |pair: &'a str| {
        let (key, value) = pair.split_once('=').ok_or_else(|| format!("expected pairs such as {example}"))?;
        let index = keys.iter().position(|known| key.trim().eq_ignore_ascii_case(known));
        Ok((index.ok_or_else(|| format!("{key:?} is none of {}", keys.join(", ")))?, unquoted(value)))
    };
    split(text, ',').filter(|pair| !pair.is_empty()).map(pair).collect()
}

/// `--columns`: for each of [`PARTS`], the column's name if it has another. An empty name is no column.
#[derive(Clone, Debug, Default)]
pub(super) struct ColumnNames(pub [Option<String>; PARTS.len()]);

impl FromStr for ColumnNames {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        column_names(text, PARTS, &NUMBERS).map(Self)
    }
}

/// Reads `--columns`, in which the `required` parts cannot be left without a column.
pub(super) fn column_names<const N: usize>(
    text: &str,
    parts: [&str; N],
    required: &[usize],
) -> Result<[Option<String>; N], String> {
    let mut names = [const { None }; N];
    for (part, name) in pairs(text, &parts, "symbol=Ticker,qty=Size")? {
        if name.is_empty() && required.contains(&part) {
            return Err(format!("{} needs a column", parts[part]));
        }
        if names[part].replace(name.into()).is_some() {
            return Err(format!("{} is given twice", parts[part]));
        }
    }
    Ok(names)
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

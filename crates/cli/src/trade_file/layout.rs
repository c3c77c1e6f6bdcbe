//! What differs between a file of trades and one of amendments.

use super::format::Text;
use super::header::Header;

/// For each of a layout's parts, its field.
pub type Columns = [Option<usize>; 11];

/// The parts that a row has, and what the user has said about them. A part is known by its place among [`Self::PARTS`].
pub trait Layout {
    /// What a row is called, with its article.
    const ROW: &str;
    const PARTS: &[&str];
    /// A price and a quantity that every row has.
    const NUMBERS: [usize; 2];
    /// The price and the quantity that the exchange signs unchecked.
    const SIGNED: [usize; 2];
    const USUAL_HEADER: &str;
    /// What to do with a file that has no header.
    const WITHOUT_HEADER: &str;
    /// What to do with columns that are not read. It ends with the case in which they may be ignored.
    const UNREAD: &str;

    fn text(&self) -> &Text;

    /// The heading of a part's column, if it is not the part's own name. An empty one is no column.
    fn given_name(&self, part: usize) -> Option<&str>;

    /// Whether the part needs a column even if none is named for it.
    fn is_required(&self, part: usize) -> bool;

    /// The parts whose own columns `--columns` ignores, as `side=` does.
    fn left_out(&self) -> impl Iterator<Item = &str>;

    /// Whether no longer line could give another row than one that ends with `word` in the field `last`.
    fn is_whole(&self, header: &Header, last: usize, word: &str, is_quoted: bool) -> bool;

    /// Whether a row could have this `text` in its parts other than [`Self::SIGNED`].
    fn could_be_row<'a>(&self, text: impl Fn(usize) -> &'a str) -> bool;

    fn name(&self, part: usize) -> &str {
        self.given_name(part).unwrap_or(Self::PARTS[part])
    }

    fn is_needed(&self, part: usize) -> bool {
        self.is_required(part) || self.given_name(part).is_some_and(|name| !name.is_empty())
    }

    fn has_header(&self) -> bool {
        true
    }

    /// A part's field in a file without a header, or what the user must still say.
    fn position(&self, part: usize) -> Result<usize, String> {
        Ok(part)
    }

    /// What to do about `missing` parts, other than naming their columns.
    fn other_remedy(&self, _missing: &[usize]) -> &'static str {
        ""
    }

    /// Settles a column that two parts have found, or says what is wrong with these columns.
    fn settle(&self, _columns: &mut Columns) -> Result<(), &'static str> {
        Ok(())
    }
}

//! The columns that give no part of a row. Any of them may say that a row is not what it seems, so each must be ignored by name.

use anyhow::Result;

use super::layout::{Columns, Layout};
use super::records::Record;
use super::{bad_line, is_blank};

/// Columns that have no heading and are not ignored. They may stay as long as they are empty, as after a comma that ends each row.
pub struct Unread(Vec<usize>);

impl Unread {
    /// Refuses a column that has a heading. A file with no header has an empty one for each field.
    pub fn among<L: Layout>(headings: &[String], line: u64, columns: &Columns, layout: &L) -> Result<Self> {
        let name = |at: usize| if headings[at].is_empty() { position(at) } else { headings[at].clone() };
        let is_unread = |at: &usize| !columns.contains(&Some(*at)) && !is_ignored(&name(*at), layout);
        let unread = Vec::from_iter((0..headings.len()).filter(is_unread));
        match unread.iter().rposition(|at| !headings[*at].is_empty()) {
            Some(last) => Err(refusal::<L>(line, unread[..=last].iter().copied().map(name))),
            None => Ok(Self(unread)),
        }
    }

    /// Refuses a row that has a value in one of them.
    pub fn check<L: Layout>(&self, record: &Record, line: u64) -> Result<()> {
        let is_filled = |at: &usize| *at < record.width() && !is_blank(record.field(*at));
        match self.0.iter().any(is_filled) {
            true => Err(refusal::<L>(line, self.0.iter().copied().filter(is_filled).map(position))),
            false => Ok(()),
        }
    }
}

pub fn is_ignored(heading: &str, layout: &impl Layout) -> bool {
    let given = layout.text().ignore.iter().map(|name| name.trim()).chain(layout.left_out());
    given.map(|name| plain(name).to_lowercase()).any(|name| name == plain(heading).to_lowercase())
}

fn position(at: usize) -> String {
    (at + 1).to_string()
}

/// A heading as it is safe to paste into any shell, and without the NULs that pad it.
fn plain(heading: &str) -> String {
    heading.trim_end_matches('\0').replace(|c: char| !c.is_alphanumeric(), "_")
}

fn refusal<L: Layout>(line: u64, names: impl Iterator<Item = String>) -> anyhow::Error {
    let names = Vec::from_iter(names.map(|name| plain(&name))).join(",");
    bad_line(line, format!("some columns are neither read nor ignored. {}, add --ignore {names}", L::UNREAD))
}

//! The headings under which venues say whether a trade stands. No list of them is complete.

/// A heading has one of these in it, if its column marks only the trades that do not stand.
const MARKS: [&str; 9] =
    ["cancel", "correction", "corrected", "amended", "deleted", "reversal", "reversed", "storn", "atualiza"];

/// The same, for those that must be whole words.
const SHORT_MARKS: [&str; 6] = ["bust", "busted", "corr", "cxl", "void", "voided"];

/// A heading has one of these in it, if any value in its column may be the one for a cancel.
const CODES: [&str; 5] = ["status", "exectype", "eventtype", "transtype", "reporttype"];

/// The same, for those that must be the whole heading, or follow one of [`SUBJECTS`].
const SHORT_CODES: [&str; 5] = ["action", "event", "flag", "flags", "state"];
const SUBJECTS: [&str; 6] = ["", "trade", "exec", "deal", "update", "mdupdate"];

/// A column that may say that a row cancels or corrects a trade. See [`RowRules::check_status`](crate::RowRules::check_status).
#[derive(Clone, Debug)]
pub struct Status {
    pub(crate) heading: String,
    is_mark: bool,
    /// Whether the user's list of new actions is about this column.
    pub(crate) is_explained: bool,
    is_waived: bool,
}

impl Status {
    /// `None` for any other heading.
    pub fn of(heading: &str) -> Option<Self> {
        let lower = heading.to_lowercase();
        let words = || lower.split(|c: char| !c.is_alphanumeric());
        let joined = String::from_iter(words());
        let has = |parts: &[&str]| parts.iter().any(|part| joined.contains(part));
        let is_code = has(&CODES)
            || SUBJECTS
                .iter()
                .filter_map(|subject| joined.strip_prefix(subject))
                .any(|rest| SHORT_CODES.contains(&rest));
        let is_mark = has(&MARKS) || words().any(|word| SHORT_MARKS.contains(&word));
        (is_mark || is_code).then(|| Self {
            heading: heading.into(),
            is_mark,
            is_explained: true,
            is_waived: false,
        })
    }

    /// Those among a table's unread columns, each with its key. A value means other things in other columns, so the list of new
    /// actions explains only one: the column that the user `has_named`, or else the only one of codes, or the only one at all.
    pub fn among<K, H: AsRef<str>>(
        columns: impl IntoIterator<Item = (K, H)>,
        has_named: bool,
    ) -> Vec<(K, Self)> {
        let found = columns.into_iter().filter_map(|(key, heading)| Some((key, Self::of(heading.as_ref())?)));
        let mut found = Vec::from_iter(found.filter(|(_, column)| column.is_mark || !has_named));
        let (all, codes) = (found.len(), found.iter().filter(|(_, column)| !column.is_mark).count());
        for (_, column) in &mut found {
            column.is_explained = !has_named && (all == 1 || codes == 1 && !column.is_mark);
        }
        found
    }

    /// The same column, once the user has said that none marks a cancel. Only a mark's plain yes then counts, unless it is
    /// among the new actions.
    pub fn waived(self) -> Self {
        Self { is_waived: true, is_explained: true, ..self }
    }

    /// Whether the value says that the mark is absent.
    pub(crate) fn is_unmarked(&self, value: &str) -> bool {
        let is_among = |words: &[&str]| words.iter().any(|word| word.eq_ignore_ascii_case(value.trim()));
        match self.is_waived {
            true => !is_among(&["yes", "y", "true", "t", "1", "1.0"]),
            false => self.is_mark && is_among(&["no", "n", "false", "f", "0", "00", "0.0"]),
        }
    }
}

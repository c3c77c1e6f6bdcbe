//! The amendments that are committed, and wait for the end of the open page.

/// `T` is an amendment's record, and a page holds `MOST` of them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Pending<T, const MOST: usize> {
    /// Rises whenever the feed's amendments, signed or not, may have changed. A record restates its epoch after all the records
    /// before it, so it is true only of the version from which it was made. The end of a page changes nothing in that.
    pub(crate) version: u64,
    /// There are none at a page's end, so no snapshot holds them.
    records: Vec<T>,
}

impl<T, const MOST: usize> Default for Pending<T, MOST> {
    fn default() -> Self {
        Self { version: 0, records: Vec::new() }
    }
}

impl<T, const MOST: usize> Pending<T, MOST> {
    pub(crate) fn records(&self) -> &[T] {
        &self.records
    }

    /// How many more the open page takes.
    pub(crate) fn room(&self) -> usize {
        MOST - self.records.len()
    }

    /// Adds records that were made from `version`.
    pub(crate) fn add(&mut self, version: u64, records: Vec<T>) -> Result<(), String> {
        if version != self.version || records.len() > self.room() {
            return Err("other amendments have come first".into());
        }
        self.version += u64::from(!records.is_empty());
        self.records.extend(records);
        Ok(())
    }

    pub(crate) fn end_page(&mut self) -> Vec<T> {
        std::mem::take(&mut self.records)
    }

    /// History has been taken back, which may hold these amendments or any others. None of these has been acknowledged
    /// unless that history holds it.
    pub(crate) fn give_up(&mut self) {
        self.records.clear();
        self.version += 1;
    }
}

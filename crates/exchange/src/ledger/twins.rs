//! Tells a new stream's name from a forgotten one that has the same checksum.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::streams::checksum;

/// The checksums of forgotten names, each with a second one. Names that release 0.4.0 or an earlier one forgot are absent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Twins(BTreeSet<(u32, u32)>);

impl Twins {
    /// `is_first` says that no name with its checksum was forgotten before.
    pub(super) fn add(&mut self, name: &str, is_first: bool) {
        if is_first || self.knows_all_like(name) {
            self.0.insert(checksums(name));
        }
    }

    /// Whether only other names with this one's checksum were forgotten.
    pub(super) fn rule_out(&self, name: &str) -> bool {
        self.knows_all_like(name) && !self.0.contains(&checksums(name))
    }

    fn knows_all_like(&self, name: &str) -> bool {
        self.knows(checksum(name))
    }

    /// Whether the names with this checksum were forgotten after release 0.4.0.
    pub(super) fn knows(&self, checksum: u32) -> bool {
        self.0.range((checksum, 0)..=(checksum, u32::MAX)).next().is_some()
    }
}

fn checksums(name: &str) -> (u32, u32) {
    // A prefix would not do, since two names of one length that have the same CRC also have it after any prefix.
    (checksum(name), crc32fast::hash(&Vec::from_iter(name.bytes().rev())))
}

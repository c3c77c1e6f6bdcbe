//! What a killed run of a release up to 0.3.0 has left to know its results by, which carry no id.

use std::fs::File;
use std::os::unix::ffi::OsStrExt;

use rustix::fs::fgetxattr;
use serde::Deserialize;
use sha2::{Digest, Sha256};
use tickproof_client::{Cursor, CursorFile, Epoch, Place};

use crate::show::lines::Printed;

/// A mark's places, as those releases stored them.
#[derive(Clone, Default, Deserialize)]
#[serde(default)]
pub struct OldPlaces {
    next_epochs: Vec<Option<Epoch>>,
    sizes: Vec<Option<u64>>,
}

impl OldPlaces {
    pub fn places(&self) -> Vec<Place> {
        let sizes = self.sizes.iter().copied().chain(std::iter::repeat(None));
        let places = self.next_epochs.iter().copied().zip(sizes);
        places.map(|(next_epoch, size)| Place { next_epoch, size, ..Place::default() }).collect()
    }
}

pub struct OldRun {
    cursor: Cursor,
    /// The low bits of the checksums of its last results, which 0.3.0 kept in an extended attribute where it could.
    stamps: Option<Vec<u32>>,
}

impl OldRun {
    pub fn new(output: &File, saved: &CursorFile) -> Self {
        let attribute = |name| {
            let mut bytes = [0; 4096];
            fgetxattr(output, name, &mut bytes).ok().map(|length| bytes[..length].to_vec())
        };
        let name = checksum(saved.path().as_os_str().as_bytes()).to_le_bytes();
        let writer = attribute("user.tickproof.writer").filter(|writer| *writer == name);
        // A count of eight bytes comes first.
        let stamps =
            |begun: Vec<u8>| begun.as_chunks().0.iter().skip(2).copied().map(u32::from_le_bytes).collect();
        Self {
            cursor: saved.cursor().clone(),
            stamps: writer.and(attribute("user.tickproof.begun")).map(stamps),
        }
    }

    /// Whether the result with this text is its own, and whole.
    pub fn has_printed(&self, result: &Printed, text: &[u8]) -> bool {
        match (&self.stamps, self.cursor.printing) {
            (Some(stamps), _) => stamps.contains(&(checksum(text) as u32)),
            (None, Some([query, epoch, last, _]))
                if [query, epoch] == [result.query as u64, result.epoch.0] =>
            {
                checksum(text) == last
            }
            (None, Some(_)) => Some(result.epoch) < self.cursor.next_epoch(result.query),
            // Before 0.3.0, a cursor had to have its file to itself.
            (None, None) => true,
        }
    }
}

fn checksum(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(Sha256::digest(bytes).as_chunks().0[0]) >> 16
}

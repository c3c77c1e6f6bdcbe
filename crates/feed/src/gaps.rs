//! The checkpoint from which a relay of the operator's has jumped, kept until the files in between have come.
//!
//! Files are proven from the newest head backwards. If the members lose their disks before that gap is filled, only this
//! checkpoint can prove to them the trades that the relay had confirmed.

use std::path::{Path, PathBuf};
use std::{fs, io};

use tickproof_core::codec::Encoded;
use tickproof_disk::{Readers, replace};
use tickproof_forest::{Kind, Location, PAGE_EPOCHS, View};

const PREFIX: &str = "before-gap-";

/// The first bytes of each file, which end in its version.
const MAGIC: &[u8] = b"TPG1";

/// Each file, with the page that follows its checkpoint.
fn files(dir: &Path) -> impl Iterator<Item = (u64, PathBuf)> {
    let page = |name: &str| name.strip_prefix(PREFIX)?.strip_suffix(".bin")?.parse().ok();
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    entries.filter_map(move |entry| Some((page(entry.file_name().to_str()?)?, entry.path())))
}

/// Stores that of a view which is about to be left, and deletes those whose gaps have been filled or have expired. Blocks.
pub(crate) fn keep(Location { dir, disk }: &Location, view: &View) -> io::Result<()> {
    let (missing, oldest) = (view.archive().missing_runs(view), view.archive().oldest(Kind::Page));
    for (page, path) in files(dir) {
        if page <= oldest || !missing.overlaps(&Kind::Page.run(page..u64::MAX)) {
            fs::remove_file(path).ok();
        }
    }
    let Some(checkpoint) = view.checkpoint() else { return Ok(()) };
    let path = dir.join(format!("{PREFIX}{}.bin", checkpoint.epoch().next().0 / PAGE_EPOCHS));
    replace(&**disk, &path, &[MAGIC, &checkpoint.to_bytes()].concat(), Readers::All).map(drop)
}

/// The newest that has fewer than so many `pages`, encoded and unchecked. Blocks.
pub(crate) fn newest_before(dir: &Path, pages: u64) -> Option<Vec<u8>> {
    let (_, path) = files(dir).filter(|(page, _)| *page < pages).max()?;
    Some(fs::read(path).ok()?.strip_prefix(MAGIC)?.to_vec())
}

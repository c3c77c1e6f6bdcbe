//! Finds the stored vectors.

use std::path::{Path, PathBuf};

/// A stored file or folder, such as `v1/updates.jsonl`. If it is of the newest format and `TICKPROOF_WRITE_VECTORS` is set, `write` makes it anew first.
pub fn stored(name: &str, write: impl FnOnce(&Path)) -> PathBuf {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors").join(name);
    if name.starts_with("v2/") && std::env::var_os("TICKPROOF_WRITE_VECTORS").is_some() {
        write(&path);
    }
    path
}

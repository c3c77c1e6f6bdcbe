//! Finds the stored vectors.

use std::path::{Path, PathBuf};

/// A stored file or folder. If `TICKPROOF_WRITE_VECTORS` is set, `write` makes it anew first.
pub fn stored(name: &str, write: impl FnOnce(&Path)) -> PathBuf {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors/v1").join(name);
    if std::env::var_os("TICKPROOF_WRITE_VECTORS").is_some() {
        write(&path);
    }
    path
}

//! Libraries that stand between a real process and its system.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use super::Run;

/// Compiles `source` in `dir`, and returns the library for `LD_PRELOAD`.
pub fn preload(dir: &Path, name: &str, source: &str) -> PathBuf {
    let [file, library] = ["rs", "so"].map(|extension| dir.join(name).with_extension(extension));
    fs::write(&file, source).unwrap();
    let mut rustc = Command::new(env::var_os("RUSTC").unwrap_or("rustc".into()));
    Run::start(rustc.args(["--edition=2024", "--crate-type=cdylib", "-o"]).args([&library, &file]))
        .succeeds();
    library
}

//! Marks the archive's folder, so that no ordinary relay is ever run on it and deletes its history.

use anyhow::{Context, Result, ensure};
use tickproof_disk::{Readers, RealDisk};

use crate::Config;

const MARK: &str = "ARCHIVE";
const NOTICE: &str =
    "This folder holds a feed's whole history. While this file is here, only the archive runs on it.\n";

/// Fails if the folder is the archive's, and the relay is not.
pub(crate) fn check_folder(config: &Config) -> Result<()> {
    let mark = config.dir.join(MARK);
    ensure!(
        config.is_archive() || !mark.exists(),
        "{} is the archive's folder, so pass its archive.toml as --credentials. An ordinary relay would delete the old \
         history; if that is what you want, first delete {}",
        config.dir.display(),
        mark.display()
    );
    Ok(())
}

/// Marks the folder if the relay is the archive.
pub(crate) fn mark_folder(config: &Config) -> Result<()> {
    let mark = config.dir.join(MARK);
    if config.is_archive() && !mark.exists() {
        tickproof_disk::create(&RealDisk, &mark, NOTICE.as_bytes(), Readers::All)
            .with_context(|| format!("cannot create {}", mark.display()))?;
    }
    Ok(())
}

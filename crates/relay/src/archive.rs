//! Looks after the archive's folder: no ordinary relay may run on it and delete its history, and damage is reported.

use anyhow::{Context, Result, ensure};
use tickproof_disk::{Readers, RealDisk};
use tickproof_forest::Archive;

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

/// Says so if the relay is the archive and cannot read some of its files, which may be the only copies.
pub(crate) fn damage(config: &Config, archive: &Archive) -> Option<String> {
    let unreadable = Some(archive.unreadable()).filter(|_| config.is_archive())?;
    Some(format!(
        "it cannot read {} of its history files, such as {}, and has not replaced them",
        unreadable.len(),
        unreadable.first()?
    ))
}

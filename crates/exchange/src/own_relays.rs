//! Carries the operator's own relays through a backup, so that a restore waits for those that no `node.toml` names.
//!
//! They are the ones that have called a member. A node reads them only when it starts in doubt, so one that no longer
//! runs is in no later backup once the members have restarted.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};

use crate::admin::Order;
use crate::backup_folder::store;
use crate::operator::Operator;

/// In a backup and in a restored node's folder, with an address on each line.
pub(crate) const OWN_RELAYS_FILE: &str = "own-relays.txt";

impl Operator {
    /// Those that have called any member that answers. One of the release before hangs up.
    pub(crate) async fn own_relays(&self) -> BTreeSet<String> {
        self.ask_each::<Vec<String>>(&Order::OwnRelays, |_| true).await.into_iter().flatten().collect()
    }
}

pub(crate) fn read(dir: &Path) -> Result<BTreeSet<String>> {
    let path = dir.join(OWN_RELAYS_FILE);
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    Ok(String::from_utf8_lossy(&bytes).split_whitespace().map(String::from).collect())
}

/// A feed that has never had any gets no file.
pub(crate) fn write(dir: &Path, relays: &BTreeSet<String>) -> Result<()> {
    if read(dir)? == *relays {
        return Ok(());
    }
    let lines: String = relays.iter().map(|relay| format!("{relay}\n")).collect();
    store(&dir.join(OWN_RELAYS_FILE), lines.as_bytes())
}

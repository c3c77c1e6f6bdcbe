//! When each relay's newest credentials were issued, so that those which they replace stay replaced after a restart.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tickproof_disk::{Readers, RealDisk, replace};
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;

use crate::wire::credentials::Certificate;

/// On each line a CRC-32 of the rest, a time in milliseconds, and an address. A time that damage had raised would make its
/// relay a stranger for good.
const FILE: &str = "issued.txt";

pub(crate) struct Issues {
    path: PathBuf,
    newest: Mutex<BTreeMap<String, u64>>,
    changed: Notify,
    /// Signals that credentials may have been replaced.
    pub replaced: watch::Sender<()>,
}

impl Issues {
    /// Starts from those stored in `dir`.
    pub fn open(dir: &Path) -> Self {
        let path = dir.join(FILE);
        let stored = std::fs::read_to_string(&path).unwrap_or_default();
        let (changed, replaced) = Default::default();
        Self { path, newest: Mutex::new(stored.lines().filter_map(read_line).collect()), changed, replaced }
    }

    /// Takes in a certificate that has verified.
    pub fn note(&self, certificate: &Certificate) {
        self.note_issue(&certificate.address, certificate.issued_ms);
    }

    pub fn all(&self) -> BTreeMap<String, u64> {
        self.newest.lock().clone()
    }

    pub fn note_issue(&self, address: &str, issued_ms: u64) {
        let mut newest = self.newest.lock();
        if newest.get(address).is_none_or(|at| *at < issued_ms) {
            newest.insert(address.into(), issued_ms);
            self.changed.notify_one();
            self.replaced.send_replace(());
        }
    }

    pub fn is_newest(&self, certificate: &Certificate) -> bool {
        self.is_newest_issue(&certificate.address, certificate.issued_ms)
    }

    pub fn is_newest_issue(&self, address: &str, issued_ms: u64) -> bool {
        self.newest.lock().get(address) == Some(&issued_ms)
    }

    /// Stores each change.
    pub async fn store(&self) {
        loop {
            self.changed.notified().await;
            let lines: String = self.newest.lock().iter().map(|(address, at)| line(address, *at)).collect();
            let path = self.path.clone();
            if let Ok(Err(error)) =
                spawn_blocking(move || replace(&RealDisk, &path, lines.as_bytes(), Readers::All)).await
            {
                tracing::warn!(%error, path = %self.path.display(), "cannot store which credentials are the newest");
            }
        }
    }
}

fn line(address: &str, at: u64) -> String {
    let rest = format!("{at} {address}");
    format!("{} {rest}\n", crc32fast::hash(rest.as_bytes()))
}

fn read_line(line: &str) -> Option<(String, u64)> {
    let (sum, rest) = line.split_once(' ')?;
    let (at, address) =
        rest.split_once(' ').filter(|_| sum.parse() == Ok(crc32fast::hash(rest.as_bytes())))?;
    Some((address.into(), at.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_time_is_forgotten() {
        let (dir, lines) = (tempfile::tempdir().unwrap(), line("a:1", 1700) + &line("b:1", 1800));
        std::fs::write(dir.path().join(FILE), lines.replace("1700 a", "9700 a")).unwrap();
        assert_eq!(*Issues::open(dir.path()).newest.lock(), [("b:1".into(), 1800)].into());
    }
}

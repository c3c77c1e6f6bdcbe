//! Each holder's usage and refusals at one relay.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use jiff::Timestamp;
use parking_lot::Mutex;
use serde::Serialize;
use tickproof_core::{MS, Nanos};
use tickproof_delivery::relay::{Account, Usage};
use tickproof_protocol::{Allowance, TokenBucket};

/// The refusals that are logged: of genuine holders, and as many again of anybody else, who must not crowd those out.
const LOGGED: Allowance = Allowance { per_second: 2.0, burst: 20.0 };

/// The holders that a relay has lately served.
#[derive(Default)]
pub struct Accounts {
    /// By issuer and holder.
    all: Mutex<HashMap<(String, String), Arc<Account>>>,
    /// Each with the refusals that it has left out since its last line.
    logs: [Mutex<(TokenBucket, u64)>; 2],
}

/// One line of the usage file.
#[derive(Serialize)]
struct Line<'a> {
    from: &'a str,
    to: &'a str,
    issuer: &'a str,
    holder: &'a str,
    queries: u32,
    queries_started: u64,
    results: u64,
    bytes: u64,
    connected_s: f64,
}

impl Accounts {
    pub(crate) fn of(&self, issuer: String, holder: String) -> Arc<Account> {
        let new =
            |(issuer, holder): &(String, String)| Arc::new(Account::new(issuer.clone(), holder.clone()));
        self.all.lock().entry((issuer, holder)).or_insert_with_key(new).clone()
    }

    /// Unless `is_genuine`, the names are only what some stranger's token claims.
    pub(crate) fn log_refusal(
        &self,
        (issuer, holder): (&str, &str),
        is_genuine: bool,
        reason: &str,
        now: Nanos,
    ) {
        let (bucket, left_out) = &mut *self.logs[usize::from(is_genuine)].lock();
        if bucket.try_spend(LOGGED, 1.0, now) {
            let [issuer, holder, reason] = [(issuer, 128), (holder, 128), (reason, 300)]
                .map(|(text, most)| &text[..text.floor_char_boundary(most)]);
            let (who, left_out) = (if is_genuine { "a holder" } else { "a token" }, std::mem::take(left_out));
            tracing::info!(?issuer, ?holder, ?reason, left_out, "refused {who}");
        } else {
            *left_out += 1;
        }
    }

    /// Appends a line to `path` for each holder that has used anything in `period`, and syncs it. If that fails, the usage is kept
    /// for the next call. The file may be moved away between calls.
    pub fn write(&self, path: &Path, period: [Timestamp; 2]) -> io::Result<()> {
        let accounts = Vec::from_iter(self.all.lock().values().cloned());
        let taken = accounts.into_iter().map(|account| (account.take(), account));
        let used = Vec::from_iter(taken.filter(|(usage, _)| *usage != Usage::default()));
        let ([from, to], mut lines) = (period.map(|time| format!("{time:.3}")), Vec::new());
        for (usage, account) in &used {
            let line = Line {
                from: &from,
                to: &to,
                issuer: &account.issuer,
                holder: &account.holder,
                queries: account.queries.load(Relaxed),
                queries_started: usage.started,
                results: usage.results,
                bytes: usage.bytes,
                connected_s: (usage.connected / MS) as f64 / 1e3,
            };
            serde_json::to_writer(&mut lines, &line)?;
            lines.push(b'\n');
        }
        if !lines.is_empty() {
            append(path, &lines)
                .inspect_err(|_| used.iter().for_each(|(usage, account)| account.add(*usage)))?;
        }
        drop(used);
        // One that no lease or standby holds can use no more, but may have since it was read.
        self.all.lock().retain(|_, account| {
            let rest = (Arc::strong_count(account) == 1).then(|| account.take());
            rest.inspect(|rest| account.add(*rest)) != Some(Usage::default())
        });
        Ok(())
    }
}

/// Appends all of the lines or none, after the last whole line. A crash may have left half of one.
fn append(path: &Path, lines: &[u8]) -> io::Result<()> {
    /// More than any line takes.
    const TAIL_BYTES: u64 = 4096;
    let mut file = File::options().read(true).append(true).create(true).open(path)?;
    let (start, mut tail) = (file.metadata()?.len().saturating_sub(TAIL_BYTES), Vec::new());
    file.seek(SeekFrom::Start(start))?;
    (&file).take(TAIL_BYTES).read_to_end(&mut tail)?;
    let whole = start + tail.iter().rposition(|byte| *byte == b'\n').map_or(0, |end| end as u64 + 1);
    file.set_len(whole)?;
    file.write_all(lines).and_then(|()| file.sync_all()).inspect_err(|_| _ = file.set_len(whole))?;
    if whole == 0 {
        // The lines are written, so nothing may fail any more.
        File::open(path.with_file_name(".")).and_then(|folder| folder.sync_all()).ok();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usage_outlasts_a_failed_write_and_a_torn_line_and_is_written_once() {
        let (dir, accounts) = (tempfile::tempdir().unwrap(), Accounts::default());
        let (path, period) = (dir.path().join("usage.jsonl"), [Timestamp::UNIX_EPOCH; 2]);
        accounts.of("broker".into(), "a\"\nb".into()).add(Usage { results: 7, ..Usage::default() });
        assert!(accounts.write(&dir.path().join("absent/usage.jsonl"), period).is_err());
        std::fs::write(&path, "{}\n{\"from\":").unwrap();
        for _ in 0..2 {
            accounts.write(&path, period).unwrap();
        }
        let text = std::fs::read_to_string(&path).unwrap();
        let lines =
            Vec::from_iter(text.lines().map(|it| serde_json::from_str::<serde_json::Value>(it).unwrap()));
        assert_eq!(
            (lines.len(), &lines[1]["results"], &lines[1]["holder"]),
            (2, &7.into(), &"a\"\nb".into())
        );
        assert!(accounts.all.lock().is_empty());
    }
}

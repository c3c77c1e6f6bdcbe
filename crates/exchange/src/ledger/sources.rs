//! The publishers that must report their progress, and how far each publisher has come. See `journal/publishers-progress.md`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tickproof_core::{Epoch, Feed, Word};

/// The names are signed with every page.
const MAX_REQUIRED: usize = 256;
const DEFAULT_LAG_MS: u32 = 1000;
/// An hour.
const MAX_LAG_MS: u32 = 3_600_000;

const NOT_ENABLED: &str = "this feed signs no progress until its operator runs `tickproof progress enable`";

/// What the operator can change about publishers' progress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProgressChange {
    /// Every signature binds it from now on, for good.
    Enable,
    /// The publisher of this name must report it. That outlasts a revocation, so that no source is dropped unnoticed.
    Require(String),
    /// It need not any longer.
    Retire(String),
    /// A required publisher may lag by so many milliseconds.
    AllowLag(u32),
}

/// How the publishers stand that must report their progress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgressStatus {
    /// The most that counts as keeping up.
    pub allowed_lag_ms: u32,
    /// By name, how far each lags. `None` if it has never reported.
    pub lags_ms: BTreeMap<String, Option<u64>>,
}

/// What the operator has decided. Bodies hold it too, so that it outlives a lost log.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Settings {
    /// Counts the changes.
    version: u64,
    allowed_lag_ms: u32,
    required: BTreeSet<String>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sources {
    /// Once the feed signs progress.
    settings: Option<Settings>,
    /// By name, the time before which each publisher that reports has sent everything.
    through_ns: BTreeMap<String, u64>,
}

impl Sources {
    /// Takes a report that a publisher's stream has taken, after its rows, at exchange time `time_ns`.
    ///
    /// A source's clock that is ahead counts as one that lags as far. Otherwise one wrong time would hide all later silence.
    pub(crate) fn report(&mut self, publisher: &str, through_ns: u64, time_ns: u64) {
        let through_ns = time_ns.saturating_sub(time_ns.abs_diff(through_ns));
        match self.through_ns.get_mut(publisher) {
            Some(known_ns) => *known_ns = through_ns.max(*known_ns),
            None => _ = self.through_ns.insert(publisher.into(), through_ns),
        }
    }

    /// `publishers` are those that may publish. A change that is repeated changes nothing.
    pub(crate) fn change(&mut self, change: ProgressChange, publishers: &[String]) -> Result<(), String> {
        if change == ProgressChange::Enable && self.settings.is_none() {
            self.settings =
                Some(Settings { version: 0, allowed_lag_ms: DEFAULT_LAG_MS, required: BTreeSet::new() });
        }
        let Settings { version, allowed_lag_ms, required } = self.settings.as_mut().ok_or(NOT_ENABLED)?;
        let is_known = |name: &String| required.contains(name) || publishers.contains(name);
        let has_changed = match change {
            ProgressChange::Enable => false,
            ProgressChange::Require(name) | ProgressChange::Retire(name)
                if !is_known(&name) && !self.through_ns.contains_key(&name) =>
            {
                return Err(format!("there is no publisher named {name:?}"));
            }
            ProgressChange::Require(name) if required.len() == MAX_REQUIRED && !required.contains(&name) => {
                return Err(format!("at most {MAX_REQUIRED} publishers can be required to report"));
            }
            ProgressChange::Require(name) => required.insert(name),
            ProgressChange::Retire(name) => {
                // It stays known, so that the order can be repeated after a failover.
                self.through_ns.entry(name.clone()).or_default();
                required.remove(&name)
            }
            ProgressChange::AllowLag(lag_ms @ 1..=MAX_LAG_MS) => {
                std::mem::replace(allowed_lag_ms, lag_ms) != lag_ms
            }
            ProgressChange::AllowLag(_) => return Err("the lag must be between 1 ms and an hour".into()),
        };
        *version += u64::from(has_changed);
        Ok(())
    }

    /// As of exchange time `time_ns`, once the feed signs progress.
    pub(crate) fn status(&self, time_ns: u64) -> Option<ProgressStatus> {
        let Settings { allowed_lag_ms, required, .. } = self.settings.as_ref()?;
        let lag_ms = |name: &String| {
            let through_ns = self.through_ns.get(name).filter(|through_ns| **through_ns > 0)?;
            Some(time_ns.saturating_sub(*through_ns).div_ceil(1_000_000))
        };
        let lags_ms = required.iter().map(|name| (name.clone(), lag_ms(name))).collect();
        Some(ProgressStatus { allowed_lag_ms: *allowed_lag_ms, lags_ms })
    }

    /// Goes on from a signed history, whose newest word and settings these are, in the place of the log's own.
    pub(crate) fn take_back(&mut self, feed: &Feed, signed: Option<(Word, &[u8])>) -> postcard::Result<()> {
        // The log's reports may vouch for trades that this history lacks.
        self.through_ns.values_mut().for_each(|through_ns| *through_ns = 0);
        let Some((word, settings)) = signed else { return Ok(()) };
        let settings: Settings = postcard::from_bytes(settings)?;
        if let Some(lag_ms) = word.lag_ms.filter(|lag_ms| *lag_ms < u32::MAX) {
            let through_ns = feed.end_ns(word.epoch).saturating_sub(u64::from(lag_ms) * 1_000_000);
            self.through_ns.extend(settings.required.iter().map(|name| (name.clone(), through_ns)));
        }
        if self.settings.as_ref().is_none_or(|own| own.version <= settings.version) {
            self.settings = Some(settings);
        }
        Ok(())
    }
}

/// What the epochs that are closed say of the sources. It follows from the signed history, so no snapshot holds it.
#[derive(Default)]
pub(crate) struct Said {
    word: Option<Word>,
    settings: Vec<u8>,
}

impl Said {
    /// After the history whose newest word and settings these are.
    pub(crate) fn after(signed: Option<(Word, &[u8])>) -> Self {
        signed.map_or_else(Self::default, |(word, settings)| Self {
            word: Some(word),
            settings: settings.into(),
        })
    }

    /// What the body of the next epoch is to hold, if the feed signs progress. See [`tickproof_forest::Body::with_word`].
    pub(crate) fn close(&mut self, sources: &Sources, feed: &Feed, epoch: Epoch) -> Option<(Word, Vec<u8>)> {
        let ProgressStatus { allowed_lag_ms, lags_ms } = sources.status(feed.end_ns(epoch))?;
        let narrowed = |lag_ms: Option<u64>| lag_ms.and_then(|it| it.try_into().ok()).unwrap_or(u32::MAX);
        let word =
            Word::after(self.word.as_ref(), epoch, lags_ms.into_values().map(narrowed).max(), allowed_lag_ms);
        let settings = postcard::to_stdvec(sources.settings.as_ref()?).expect("any settings can be encoded");
        let is_due =
            settings != self.settings || epoch.next().0.is_multiple_of(tickproof_forest::PAGE_EPOCHS);
        *self = Self { word: Some(word), settings };
        Some((word, if is_due { self.settings.clone() } else { Vec::new() }))
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::{Digest, Pace, RootKey};

    use super::ProgressChange::{AllowLag, Enable, Require, Retire};
    use super::*;

    const MS: u64 = 1_000_000;

    fn feed() -> Feed {
        Feed {
            id: Digest::default(),
            root_key: RootKey::new(&[1; 32]).public(),
            genesis_ns: 0,
            epoch_ns: 100 * MS,
        }
    }

    fn requiring(names: &[&str]) -> Sources {
        let (mut sources, names) =
            (Sources::default(), Vec::from_iter(names.iter().map(|name| name.to_string())));
        sources.change(Enable, &[]).unwrap();
        names.iter().for_each(|name| sources.change(Require(name.clone()), &names).unwrap());
        sources
    }

    fn lag_at(sources: &Sources, epoch: u64) -> Option<u32> {
        Said::default().close(sources, &feed(), Epoch(epoch)).unwrap().0.lag_ms
    }

    #[test]
    fn the_slowest_required_publisher_sets_the_lag_until_it_is_retired() {
        let mut sources = requiring(&["a", "b"]);
        sources.report("a", 9950 * MS, 9960 * MS);
        assert_eq!(lag_at(&sources, 99), Some(u32::MAX));
        sources.report("b", 9000 * MS + 1, 9960 * MS);
        sources.report("b", 5 * MS, 9970 * MS);
        sources.report("other", MS, 9970 * MS);
        assert_eq!(lag_at(&sources, 99), Some(1000));
        for (name, lag_ms) in [("b", Some(50)), ("b", Some(50)), ("a", None)] {
            sources.change(Retire(name.into()), &[]).unwrap();
            assert_eq!(lag_at(&sources, 99), lag_ms);
        }
    }

    #[test]
    fn a_time_in_the_future_hides_no_silence() {
        let mut sources = requiring(&["a"]);
        sources.report("a", 10_300 * MS, 10_000 * MS);
        sources.report("a", u64::MAX, 10_000 * MS);
        assert_eq!([100, 119].map(|epoch| lag_at(&sources, epoch)), [Some(400), Some(2300)]);
    }

    #[test]
    fn bad_changes_are_refused() {
        assert_eq!(Sources::default().change(AllowLag(5), &[]), Err(NOT_ENABLED.into()));
        for change in [Require("b".into()), Retire("b".into()), AllowLag(0), AllowLag(MAX_LAG_MS + 1)] {
            assert!(requiring(&["a"]).change(change, &[]).is_err());
        }
    }

    #[test]
    fn a_log_that_knows_nothing_of_progress_goes_on_from_the_history_that_it_takes_back() {
        let (mut lost, mut said) = (requiring(&["a"]), Said::default());
        lost.change(AllowLag(300), &[]).unwrap();
        lost.report("a", 2900 * MS, 2900 * MS);
        let closed = [29, 30, 31].map(|epoch| said.close(&lost, &feed(), Epoch(epoch)).unwrap());
        assert_eq!(closed.each_ref().map(|(_, settings)| settings.is_empty()), [false, true, false]);

        // Its own report is of a history that was given up.
        let (mut restored, signed) = (Sources::default(), Some((closed[2].0, &closed[2].1[..])));
        restored.report("a", 9000 * MS, 9000 * MS);
        restored.take_back(&feed(), signed).unwrap();
        let (word, _) = Said::after(signed).close(&restored, &feed(), Epoch(32)).unwrap();
        assert_eq!((word.began, word.lag_ms, word.standing.pace), (Epoch(29), Some(400), Pace::Behind));
    }
}

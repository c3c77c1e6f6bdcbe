//! The publishers that must report their progress, and how far each publisher has come. See `journal/publishers-progress.md`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tickproof_core::{Epoch, Feed, Word};

use super::streams::{MAX_LIVE_STREAMS, checksum};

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
    /// Those of them whose streams have reported side by side, each with the number of streams that it waits for.
    pub streams: BTreeMap<String, usize>,
}

/// What the operator has decided. Bodies hold it too, so that it outlives a lost log.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Settings {
    /// Counts the changes.
    version: u64,
    allowed_lag_ms: u32,
    /// By name, the [checksums](checksum) of the publisher's streams that have reported side by side.
    required: BTreeMap<String, BTreeSet<u32>>,
}

/// What one publisher has reported.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Reports {
    /// It has sent everything from before this time.
    through_ns: u64,
    /// The same for the streams that have reported last while it was required, by checksum, the latest at the end.
    recent: Vec<(u32, u64)>,
}

impl Reports {
    /// Takes a stream's report, and gives the time that all the streams which count have reached.
    ///
    /// A stream that begins to report may succeed an earlier one, as one day does another. Once an earlier one reports again,
    /// they are `parallel`, and each could die unnoticed. From then on every stream that reports counts, for good.
    fn take(&mut self, parallel: &mut BTreeSet<u32>, stream: u32, through_ns: u64) -> u64 {
        let at = self.recent.iter().position(|(other, _)| *other == stream).unwrap_or(self.recent.len());
        let since = self.recent[at..].iter().map(|(other, _)| *other);
        if since.len() > 1 || !parallel.is_empty() {
            parallel
                .extend(since.chain([stream]).take((MAX_LIVE_STREAMS + 1).saturating_sub(parallel.len())));
        }
        self.recent.retain(|(other, _)| *other != stream);
        self.recent.drain(..self.recent.len().saturating_sub(MAX_LIVE_STREAMS - 1));
        self.recent.push((stream, through_ns));
        // If too many count, one of them is not among the recent ones, so none can be dropped unnoticed.
        let reached = |one: &u32| self.recent.iter().find(|(other, _)| other == one).map_or(0, |it| it.1);
        parallel.iter().map(reached).fold(through_ns, u64::min)
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sources {
    /// Once the feed signs progress.
    settings: Option<Settings>,
    /// By the publisher's name.
    reports: BTreeMap<String, Reports>,
}

impl Sources {
    /// Takes a report that a publisher's stream has taken, after its rows, at exchange time `time_ns`.
    ///
    /// A source's clock that is ahead counts as one that lags as far. Otherwise one wrong time would hide all later silence.
    pub(crate) fn report(&mut self, publisher: &str, stream: &str, through_ns: u64, time_ns: u64) {
        let mut through_ns = time_ns.saturating_sub(time_ns.abs_diff(through_ns));
        let reports = self.reports.entry(publisher.into()).or_default();
        if let Some(Settings { version, required, .. }) = &mut self.settings
            && let Some(parallel) = required.get_mut(publisher)
        {
            let before = parallel.len();
            through_ns = reports.take(parallel, checksum(stream), through_ns);
            *version += u64::from(parallel.len() != before);
        }
        reports.through_ns = reports.through_ns.max(through_ns);
    }

    /// `publishers` are those that may publish. A change that is repeated changes nothing.
    pub(crate) fn change(&mut self, change: ProgressChange, publishers: &[String]) -> Result<(), String> {
        if change == ProgressChange::Enable && self.settings.is_none() {
            self.settings =
                Some(Settings { version: 0, allowed_lag_ms: DEFAULT_LAG_MS, required: BTreeMap::new() });
        }
        let Settings { version, allowed_lag_ms, required } = self.settings.as_mut().ok_or(NOT_ENABLED)?;
        let is_known = |name: &String| required.contains_key(name) || publishers.contains(name);
        let has_changed = match change {
            ProgressChange::Enable => false,
            ProgressChange::Require(name) | ProgressChange::Retire(name)
                if !is_known(&name) && !self.reports.contains_key(&name) =>
            {
                return Err(format!("there is no publisher named {name:?}"));
            }
            ProgressChange::Require(name) if required.contains_key(&name) => false,
            ProgressChange::Require(_) if required.len() == MAX_REQUIRED => {
                return Err(format!("at most {MAX_REQUIRED} publishers can be required to report"));
            }
            ProgressChange::Require(name) => required.insert(name, BTreeSet::new()).is_none(),
            ProgressChange::Retire(name) => {
                // It stays known, so that the order can be repeated after a failover.
                self.reports.entry(name.clone()).or_default().recent.clear();
                required.remove(&name).is_some()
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
            let through_ns = Some(self.reports.get(name)?.through_ns).filter(|through_ns| *through_ns > 0)?;
            Some(time_ns.saturating_sub(through_ns).div_ceil(1_000_000))
        };
        let lags_ms = required.keys().map(|name| (name.clone(), lag_ms(name))).collect();
        let parallel = required.iter().filter(|(_, streams)| !streams.is_empty());
        let streams = parallel.map(|(name, streams)| (name.clone(), streams.len())).collect();
        Some(ProgressStatus { allowed_lag_ms: *allowed_lag_ms, lags_ms, streams })
    }

    /// Goes on from a signed history, whose newest word and settings these are, in the place of the log's own. If the
    /// two have `parted`, their versions count different changes.
    pub(crate) fn take_back(
        &mut self,
        feed: &Feed,
        signed: Option<(Word, &[u8])>,
        parted: bool,
    ) -> postcard::Result<()> {
        // The log's reports may vouch for trades that this history lacks.
        self.reports.values_mut().for_each(|reports| *reports = Reports::default());
        let Some((word, settings)) = signed else { return Ok(()) };
        let settings: Settings = postcard::from_bytes(settings)?;
        if let Some(lag_ms) = word.lag_ms.filter(|lag_ms| *lag_ms < u32::MAX) {
            let through_ns = feed.end_ns(word.epoch).saturating_sub(u64::from(lag_ms) * 1_000_000);
            for name in settings.required.keys() {
                self.reports.entry(name.clone()).or_default().through_ns = through_ns;
            }
        }
        if parted || self.settings.as_ref().is_none_or(|own| own.version <= settings.version) {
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
        let ProgressStatus { allowed_lag_ms, lags_ms, .. } = sources.status(feed.end_ns(epoch))?;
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
        sources.report("a", "day", 9950 * MS, 9960 * MS);
        assert_eq!(lag_at(&sources, 99), Some(u32::MAX));
        sources.report("b", "day", 9000 * MS + 1, 9960 * MS);
        sources.report("b", "day", 5 * MS, 9970 * MS);
        sources.report("other", "day", MS, 9970 * MS);
        assert_eq!(lag_at(&sources, 99), Some(1000));
        for (name, lag_ms) in [("b", Some(50)), ("b", Some(50)), ("a", None)] {
            sources.change(Retire(name.into()), &[]).unwrap();
            assert_eq!(lag_at(&sources, 99), lag_ms);
        }
    }

    #[test]
    fn a_time_in_the_future_hides_no_silence() {
        let mut sources = requiring(&["a"]);
        sources.report("a", "day", 10_300 * MS, 10_000 * MS);
        sources.report("a", "day", u64::MAX, 10_000 * MS);
        assert_eq!([100, 119].map(|epoch| lag_at(&sources, epoch)), [Some(400), Some(2300)]);
    }

    /// Has each of `streams` report in turn, in one epoch after another from `first` on. Gives the lag at the end of the last.
    fn lag_after(sources: &mut Sources, first: u64, streams: &[&str]) -> Option<u32> {
        for (epoch, stream) in (first..).zip(streams) {
            sources.report("a", stream, epoch * 100 * MS, epoch * 100 * MS);
        }
        lag_at(sources, first + streams.len() as u64 - 1)
    }

    #[test]
    fn a_stream_succeeds_those_that_report_no_more() {
        let days = Vec::from_iter((0..200).map(|day| (day / 2).to_string()));
        assert_eq!(
            lag_after(&mut requiring(&["a"]), 1, &Vec::from_iter(days.iter().map(|day| &**day))),
            Some(100)
        );
    }

    #[test]
    fn streams_that_have_reported_side_by_side_all_count_until_their_publisher_is_retired() {
        let mut sources = requiring(&["a"]);
        assert_eq!(lag_after(&mut sources, 1, &["old", "x", "y", "z", "x", "y", "z"]), Some(300));
        assert_eq!(lag_after(&mut sources, 8, &["x", "z", "x", "z"]), Some(600));
        // A new stream may succeed any of them, so it stands in for none.
        sources.change(Require("a".into()), &[]).unwrap();
        assert_eq!(lag_after(&mut sources, 12, &["new", "x", "z"]), Some(900));
        assert_eq!(lag_after(&mut sources, 15, &["y", "x", "z"]), Some(600));
        assert_eq!(sources.status(0).unwrap().streams["a"], 4);

        [Retire, Require].into_iter().for_each(|change| sources.change(change("a".into()), &[]).unwrap());
        assert_eq!(lag_after(&mut sources, 18, &["x"]), Some(100));
    }

    #[test]
    fn more_streams_than_can_run_side_by_side_never_keep_up() {
        for (count, lags_ms) in [(MAX_LIVE_STREAMS, 6400..=6400), (MAX_LIVE_STREAMS + 9, 90_000..=u32::MAX)] {
            let (mut sources, names) =
                (requiring(&["a"]), Vec::from_iter((0..count).map(|it| it.to_string())));
            lag_after(&mut sources, 1, &["0", "1", "0"]);
            let turns = Vec::from_iter(names.iter().map(|name| &**name).cycle().take(1000));
            let lag = lag_after(&mut sources, 4, &turns).unwrap();
            assert!(lags_ms.contains(&lag), "{lag}");
            assert_eq!(sources.status(0).unwrap().streams["a"], count.min(MAX_LIVE_STREAMS + 1));
        }
    }

    #[test]
    fn a_history_that_is_taken_back_tells_which_streams_count() {
        let (mut lost, mut restored) = (requiring(&["a"]), requiring(&["a"]));
        lag_after(&mut lost, 1, &["x", "y", "x"]);
        let (word, settings) = Said::default().close(&lost, &feed(), Epoch(3)).unwrap();
        restored.take_back(&feed(), Some((word, &settings)), false).unwrap();
        assert_eq!(lag_after(&mut restored, 20, &["x", "x"]), Some(2000));
        assert_eq!(lag_after(&mut restored, 22, &["y"]), Some(200));
    }

    #[test]
    fn a_log_keeps_its_later_settings_unless_its_history_was_given_up() {
        let (word, settings) = Said::default().close(&requiring(&["a"]), &feed(), Epoch(3)).unwrap();
        for (parted, names) in [(false, &["a", "b"][..]), (true, &["a"])] {
            let mut log = requiring(&["a", "b"]);
            log.take_back(&feed(), Some((word, &settings)), parted).unwrap();
            assert!(log.status(0).unwrap().lags_ms.keys().eq(names));
        }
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
        lost.report("a", "day", 2900 * MS, 2900 * MS);
        let closed = [29, 30, 31].map(|epoch| said.close(&lost, &feed(), Epoch(epoch)).unwrap());
        assert_eq!(closed.each_ref().map(|(_, settings)| settings.is_empty()), [false, true, false]);

        // Its own report is of a history that was given up.
        let (mut restored, signed) = (Sources::default(), Some((closed[2].0, &closed[2].1[..])));
        restored.report("a", "day", 9000 * MS, 9000 * MS);
        restored.take_back(&feed(), signed, false).unwrap();
        let (word, _) = Said::after(signed).close(&restored, &feed(), Epoch(32)).unwrap();
        assert_eq!((word.began, word.lag_ms, word.standing.pace), (Epoch(29), Some(400), Pace::Behind));
    }
}

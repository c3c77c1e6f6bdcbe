//! Says, well beforehand, what would stop the node.

use std::time::{Duration, Instant};

use tickproof_core::{Delegation, Epoch, Feed, MAX_SYMBOLS};

use crate::shared::Shared;

const LOOK_EVERY: Duration = Duration::from_secs(10);

/// A warning that stays is logged again this often.
const REPEAT_EVERY: Duration = Duration::from_secs(3600);

const DAY: Duration = Duration::from_secs(24 * 3600);

/// How long before its end a key is warned of. A short-lived one gets a quarter of its life.
const KEY_NOTICE: Duration = Duration::from_secs(30 * 24 * 3600);

/// Keeps [`Shared::warnings`] up to date, and logs them.
pub(crate) async fn watch(shared: &Shared) {
    let mut logged = (0, Instant::now());
    loop {
        let (mut warnings, key) = (Vec::new(), shared.ledger.lock().delegation);
        if let Some(view) = shared.outlet.view() {
            warnings.extend(view.archive().room_warning());
            warnings.extend(view.archive().sync_warning());
            warnings.extend(of_symbols(view.latest().map_or(0, |it| it.head.head.lanes as usize - 1)));
        }
        // `status` judges the key itself, by the notice that it is given.
        let of_key = key.and_then(|key| of_key(&shared.feed, &key, *shared.outlet.signed().borrow()));
        let all = Vec::from_iter(warnings.iter().chain(&of_key));
        if all.len() > logged.0 || logged.1.elapsed() >= REPEAT_EVERY {
            all.iter().for_each(|warning| tracing::warn!("{warning}"));
            logged.1 = Instant::now();
        }
        logged.0 = all.len();
        *shared.warnings.lock() = warnings;
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

fn of_symbols(listed: usize) -> Option<String> {
    (listed >= MAX_SYMBOLS / 4 * 3)
        .then(|| format!("{listed} symbols are listed, and new ones are refused from {MAX_SYMBOLS} on"))
}

fn of_key(feed: &Feed, key: &Delegation, next: Epoch) -> Option<String> {
    let from = |epoch| Duration::from_nanos(feed.end_ns(key.last).saturating_sub(feed.start_ns(epoch)));
    (from(next) < KEY_NOTICE.min(from(key.first) / 4)).then(|| {
        let (days, serial) = (from(next).div_duration_f64(DAY), key.serial);
        format!(
            "the feed halts in {days:.1} days, when signing key {serial} ends: run `tickproof keys rotate`"
        )
    })
}

#[cfg(test)]
mod tests {
    use tickproof_core::{Digest, PublicKey, RootKey};

    use super::*;

    #[test]
    fn a_key_is_warned_of_a_month_or_a_quarter_of_its_life_ahead() {
        let root = RootKey::new(&[1; 32]);
        let feed =
            Feed { id: Digest::default(), root_key: root.public(), genesis_ns: 0, epoch_ns: 1_000_000_000 };
        let day = |days: u64| Epoch(days * DAY.as_secs());
        let warning = |life, age| {
            of_key(&feed, &root.delegate(&feed, 7, PublicKey([0; 32]), day(0), day(life)), day(age))
        };
        assert_eq!([warning(400, 369), warning(8, 5)], [None, None]);
        assert!(warning(400, 371).unwrap().contains("in 29.0 days, when signing key 7 ends"));
        assert!(warning(8, 7).is_some());
    }

    #[test]
    fn the_list_of_symbols_is_warned_of_before_it_is_full() {
        assert!(of_symbols(MAX_SYMBOLS / 2).is_none() && of_symbols(MAX_SYMBOLS / 10 * 8).is_some());
    }
}

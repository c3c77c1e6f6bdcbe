//! Nothing is signed until most witnesses have recorded it in their [registers](tickproof_feed::register).
//!
//! A leader first raises its term there, and checks that its log contains their marks. It then marks each `Seal` while the
//! members build that epoch, and records a head only once most witnesses hold its mark. The crate's README has the
//! argument, and `tests/model/register.rs` checks it.

pub(crate) mod cold;
mod fence;
mod marks;
mod registrar;
mod rules;

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use tickproof_core::Feed;
use tickproof_feed::register::{Link, Shown, SignedOffer};
use tokio::time::timeout;

pub(crate) use self::marks::{Marks, confirm};
pub(crate) use self::registrar::Registrar;
pub(crate) use self::rules::{Log, Seats};

/// How long a witness has to answer a survey.
const SURVEY_TIME: Duration = Duration::from_secs(3);

/// Makes the offer, if there is one, to each of these witnesses. Gives what its register then holds, or why it does not say.
pub(crate) async fn survey(
    feed: &Feed,
    addresses: impl IntoIterator<Item = String>,
    offer: Option<&SignedOffer>,
) -> BTreeMap<String, Result<Shown, String>> {
    let ask = |address: String| async move {
        let shown = match timeout(SURVEY_TIME, Link::new(feed, &address).call(offer)).await {
            Ok(shown) => shown.map_err(|error| error.to_string()),
            Err(_) => Err("no answer in time".into()),
        };
        (address, shown)
    };
    join_all(Vec::from_iter(addresses.into_iter().map(ask))).await.into_iter().collect()
}

/// A clause for each witness that has not answered a survey.
pub(crate) fn failures(answers: &BTreeMap<String, Result<Shown, String>>) -> String {
    answers.iter().filter_map(|(at, it)| Some(format!(", and {at} fails: {}", it.as_ref().err()?))).collect()
}

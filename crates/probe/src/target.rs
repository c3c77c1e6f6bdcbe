//! What is watched: each relay, by each transport that its address offers.

use std::collections::BTreeSet;
use std::sync::Arc;

use tickproof_core::secret::hide_address;
use tickproof_core::{Label, Sites};
use tickproof_protocol::KnownRelays;
use tickproof_session::harmless;

/// A native client's default: datagrams where they work, and otherwise TCP.
const AUTO: &str = "auto";

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Target {
    pub address: Arc<str>,
    pub datagrams: bool,
    pub labels: Arc<Labels>,
}

/// How metrics and logs name a target. A terminal obeys nothing in them.
#[derive(Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Labels {
    pub relay: String,
    pub company: String,
    pub region: String,
    pub transport: String,
}

impl Target {
    /// Relays that a user has named in place of the list take their sites from `file_sites`.
    pub fn all(known: &KnownRelays, file_sites: &Sites, datagrams: bool) -> BTreeSet<Self> {
        let is_named = known.serial().is_none();
        let known = if is_named { &known.clone().with_sites(file_sites) } else { known };
        let text = |label: &Option<Label>| label.as_ref().map_or("", Label::as_str).to_owned();
        let relays = (1..).zip(known.relays().iter()).zip(known.sites());
        let mut targets = BTreeSet::new();
        for ((number, address), site) in relays.filter(|((_, it), _)| !known.unlisted().contains(it)) {
            // The list is public, but a URL that a user names may hold a token.
            let shown = match hide_address(address) {
                hidden if is_named && *hidden != **address => format!("{hidden} #{number}"),
                _ => address.to_string(),
            };
            let scheme = address.split_once("://").map(|(scheme, _)| scheme);
            let auto = (datagrams && scheme.is_none()).then_some(AUTO);
            for transport in auto.into_iter().chain([scheme.unwrap_or("tcp")]) {
                let labels = Arc::new(Labels {
                    relay: harmless(&shown).into(),
                    company: text(&site.company),
                    region: text(&site.region),
                    transport: harmless(transport).into(),
                });
                targets.insert(Self { address: address.clone(), datagrams: Some(transport) == auto, labels });
            }
        }
        targets
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(known: &KnownRelays, datagrams: bool) -> Vec<String> {
        let targets = Target::all(known, &Sites::new(), datagrams);
        targets.iter().map(|it| format!("{} by {}", it.labels.relay, it.labels.transport)).collect()
    }

    #[test]
    fn an_address_gives_its_transports_and_a_harmless_name() {
        let known = KnownRelays::new(["a:1", "tls://b:1", "wss://c/\x1b[2J"].map(Arc::from).into(), Some(1));
        let all = ["a:1 by tcp", "a:1 by auto", "tls://b:1 by tls", r"wss://c/\u{1b}[2J by wss"];
        assert_eq!(names(&known, true), all);
        assert_eq!(names(&known, false), [all[0], all[2], all[3]]);
    }

    #[test]
    fn named_urls_lose_their_tokens_and_stay_apart() {
        let known = KnownRelays::fixed(["wss://c/secret-a", "wss://c/secret-b"].map(Arc::from).into());
        assert_eq!(names(&known, true), ["wss://c/… #1 by wss", "wss://c/… #2 by wss"]);
    }
}

//! What a relay knows about each node that it is linked to.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tickproof_core::Epoch;
use tokio::time::Instant;

use super::link::{Link, LinkId};
use crate::wire::{Request, Standing};

/// Announcements remembered for a source. Older epochs count as announced with the oldest of them.
const MAX_ANNOUNCEMENTS: usize = 16;
/// A depth this great means a loop of relays that feed each other, and is as good as none.
pub(super) const ADRIFT: u8 = 8;
/// The longest round trip allowed for, since a source can make it seem longer.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(100);
/// How long a peer is passed over after its first fault, and at most. Each further fault doubles the time.
const PEER_SHUN: [Duration; 2] = [Duration::from_secs(8), Duration::from_secs(300)];
/// The same for an anchor, of which there are few.
const ANCHOR_SHUN: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(16)];
/// How long good conduct takes to clear a record.
const PARDON: Duration = Duration::from_secs(300);

pub(super) struct Source {
    pub address: Arc<str>,
    /// Whether it is a configured upstream.
    pub anchor: bool,
    pub link: Link,
    /// Breaks ties differently on each relay.
    pub luck: u32,
    pub opened_at: Instant,
    pub heard_at: Option<Instant>,
    /// Half the time that connecting and greeting took.
    pub round_trip: Duration,
    pub standing: Option<Standing>,
    /// When it last lacked an epoch that it had announced, or had it only under a retired key.
    pub declined_at: Option<Instant>,
    /// The serial of the newest relay list sent to it.
    pub list_sent: u64,
    announcements: VecDeque<Announcement>,
}

/// A source's word that it holds the epochs before `end`. Those epochs are known to be signed.
#[derive(Clone, Copy)]
pub(super) struct Announcement {
    pub end: Epoch,
    pub at: Instant,
    pub bytes: u64,
}

impl Source {
    pub fn new(address: Arc<str>, anchor: bool, link: Link, now: Instant) -> Self {
        Self {
            address,
            anchor,
            link,
            luck: rand::random(),
            opened_at: now,
            heard_at: None,
            round_trip: Duration::ZERO,
            standing: None,
            declined_at: None,
            list_sent: 0,
            announcements: VecDeque::new(),
        }
    }

    pub fn heard(&mut self, now: Instant) {
        if self.heard_at.replace(now).is_none() {
            self.round_trip = ((now - self.opened_at) / 2).min(MAX_ROUND_TRIP);
        }
    }

    /// The first epoch that it has not announced.
    pub fn end(&self) -> Epoch {
        self.announcements.back().map_or(Epoch(0), |newest| newest.end)
    }

    pub fn announce(&mut self, announcement: Announcement) {
        if announcement.end > self.end() {
            if self.announcements.len() == MAX_ANNOUNCEMENTS {
                self.announcements.pop_front();
            }
            self.announcements.push_back(announcement);
        }
    }

    /// The first announcement that covered `epoch`.
    pub fn announced(&self, epoch: Epoch) -> Option<&Announcement> {
        self.announcements.iter().find(|announcement| announcement.end > epoch)
    }

    /// Its hops from the exchange. A peer cannot claim to be the exchange.
    pub fn depth(&self) -> u8 {
        let claimed = self.standing.as_ref().and_then(|standing| standing.depth);
        claimed.unwrap_or(ADRIFT).clamp((!self.anchor).into(), ADRIFT)
    }

    pub fn has_free_slot(&self) -> bool {
        self.standing.as_ref().is_some_and(|standing| standing.free)
    }
}

#[derive(Default)]
pub(super) struct Sources {
    pub links: BTreeMap<LinkId, Source>,
    /// Until when each address is passed over, and for how long it last was. Only dialled addresses get here.
    shunned: HashMap<Arc<str>, (Instant, Duration)>,
}

impl Sources {
    pub fn iter(&self) -> impl Iterator<Item = (LinkId, &Source)> {
        self.links.iter().map(|(id, source)| (*id, source))
    }

    pub fn send(&self, id: LinkId, request: Request) {
        if let Some(source) = self.links.get(&id) {
            source.link.send(request);
        }
    }

    /// The first epoch that nobody has announced.
    pub fn end(&self) -> Epoch {
        self.links.values().map(Source::end).max().unwrap_or_default()
    }

    /// Whether `source` trails the best by at most two epochs.
    pub fn is_current(&self, source: &Source) -> bool {
        source.standing.is_some() && source.end().0 + 2 >= self.end().0
    }

    pub fn is_shunned(&self, address: &str, now: Instant) -> bool {
        self.shunned.get(address).is_some_and(|(until, _)| *until > now)
    }

    /// Passes a source over for a while, unless that is so already.
    pub fn shun(&mut self, id: LinkId, now: Instant) {
        self.shunned.retain(|_, (until, _)| *until + PARDON > now);
        let Some(source) = self.links.get(&id).filter(|source| !self.is_shunned(&source.address, now)) else {
            return;
        };
        let [first, longest] = if source.anchor { ANCHOR_SHUN } else { PEER_SHUN };
        let time = self.shunned.get(&source.address).map_or(first, |(_, last)| (*last * 2).min(longest));
        self.shunned.insert(source.address.clone(), (now + time, time));
    }
}

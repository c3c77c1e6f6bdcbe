//! The conditions of a run.

use tickproof_market::Random;

use super::Crowd;
use crate::judge::{Score, assert_safe};
use crate::net::Paths;
use crate::{Mix, Transport, World};

/// What the crowd uses to its [load](Setup::load). All else has no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bottleneck {
    /// Nothing. Each relay has a whole core.
    Nothing,
    /// Each relay's processor. A fifth of its work is rebuilding, as with 3,800 subscribers and 20,000 trades a second.
    Processor,
    /// The same where 38% is rebuilding, as with 11,000 subscribers and 400,000 trades a second.
    Rebuilding,
    /// Each relay's packets in both directions, behind a queue of 100 ms.
    Packets,
    /// The same behind 13 ms, on one link that all relays share.
    ShortQueue,
    /// Each relay's bytes outwards, behind a queue of 300 ms.
    Bytes,
    /// The same behind 100 ms, on one link that all relays share, as under `tickproof bench --link`.
    SharedBytes,
    /// Each relay's bytes outwards, with no queue and a burst of 5 ms or at least 64 KB.
    Policer,
    /// Packets in both directions on one link that all subscribers share, behind a queue of so many milliseconds.
    Gateway(u64),
    /// Such a link that only a ninth of them share, so that no relay slows down for it.
    SmallGateway(u64),
    /// [`Self::Rebuilding`] and [`Self::Gateway`] together.
    RebuildingAndGateway(u64),
}

/// The conditions of a run.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    /// The kind of network.
    pub paths: Paths,
    /// How subscribers get their updates.
    pub transport: Transport,
    /// What holds delivery back.
    pub bottleneck: Bottleneck,
    /// How many relays are listed.
    pub relays: usize,
    /// How many subscribers are in before the trouble.
    pub subscribers: usize,
    /// The share of the bottleneck that they take.
    pub load: f64,
    /// Whether they are sent quotes, which about halve their bytes.
    pub has_quotes: bool,

    /// How many symbols trade.
    pub symbols: u32,
    /// The trades a second of the average symbol.
    pub trades_per_symbol: u64,
    /// Whether three times as many come from a second before the trouble until two seconds after it.
    pub has_burst: bool,
    /// The seconds of trading before anybody joins.
    pub history_s: u64,
    /// In how many steps of two seconds the bottleneck narrows to its size. One large step is a trouble in itself.
    pub steps: u64,
    /// Whether each relay's own bottleneck is sized for the subscribers that it happens to have. A few dozen spread far
    /// less evenly than thousands do.
    pub is_even: bool,
    /// Draws a subscriber's query.
    pub query: fn(&Mix, &mut Random) -> String,
    /// Whether the crowd is [a broker's audience](super::audience) instead, whose members come and go.
    pub is_audience: bool,
    /// Sees the world before anybody joins.
    pub prepare: fn(&mut World),
    /// Decides all else.
    pub seed: u64,
}

impl Bottleneck {
    /// Rebuilding's part of a relay's work, if the relays' processors are short.
    pub fn rebuilding(self) -> Option<f64> {
        match self {
            Self::Processor => Some(0.2),
            Self::Rebuilding | Self::RebuildingAndGateway(_) => Some(0.38),
            _ => None,
        }
    }
}

impl Setup {
    /// What a case starts from.
    pub const USUAL: Self = Self {
        paths: Paths::Far,
        transport: Transport::Datagram,
        bottleneck: Bottleneck::Nothing,
        relays: 60,
        subscribers: 1800,
        load: 0.5,
        has_quotes: true,

        symbols: 200,
        trades_per_symbol: 20,
        has_burst: false,
        history_s: 5,
        steps: 1,
        is_even: false,
        query: Mix::short,
        is_audience: false,
        prepare: |_| {},
        seed: 0,
    };

    /// Settles a crowd and lets `case` trouble it. Then it asserts the promises, whatever the figures are.
    pub fn play(self, case: impl FnOnce(&mut Crowd, &mut Score)) -> Score {
        let (mut crowd, mut score) = (Crowd::settle(self), Score::default());
        case(&mut crowd, &mut score);
        assert_safe(&crowd.world);
        score
    }
}

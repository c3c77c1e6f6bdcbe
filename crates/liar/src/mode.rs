//! The kinds of lie.

use std::fmt;
use std::str::FromStr;

/// How a relay lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Mode {
    /// Leaves out a trade, or an amendment.
    Drop,
    /// Invents a trade, or an amendment.
    Forge,
    /// Changes a trade, or an amendment.
    Alter,
    /// Sends a genuine old answer again.
    Replay,
    /// Sends a genuine answer to another query.
    Swap,
    /// Leaves out a result.
    Skip,
    /// Sends genuine answers, over 2 s behind.
    Lag,
    /// Stays connected and silent.
    Stall,
    /// Sends random bytes.
    Garbage,
    /// Draws one of those above for each subscription.
    Any,
    /// Says that it is full, and falls silent after half a second.
    Full,
    /// Serves for half a second, and then sends fresh heads with nothing for the query.
    Heads,
    /// Serves 1.7 s late, which is still fresh.
    Late,
    /// Serves each subscription 20 ms later every second.
    Slip,
    /// Refuses every query, for a reason that it has drawn.
    Refuse,
    /// Serves on time, and answers no nonce.
    HoldNonces,
    /// Serves on time, and offers the first list of relays that it saw.
    OldList,
    /// Says that its feed is late, in the place of each update.
    FeignLate,
    /// Is barely alive: it sends what is due only every 1.2 s, and may blame its feed or its load for that.
    Fitful,
    /// Gives everybody a place in a queue that never ends, and may keep calling them in vain.
    Queue,
    /// While the feed's publishers are behind, says that they have kept up, or poses as a relay that knows nothing of them.
    HideLag,
    /// Adds a trade to a quote, and is honest in updates that have none.
    FalseQuote,
    /// Tells each alert that no price has moved, whatever has traded, and is honest to other queries.
    FalseMovers,
}

impl Mode {
    /// The modes that break a promise, with [`Self::Any`] last.
    pub const ALL: [Self; 10] = [
        Self::Drop,
        Self::Forge,
        Self::Alter,
        Self::Replay,
        Self::Swap,
        Self::Skip,
        Self::Lag,
        Self::Stall,
        Self::Garbage,
        Self::Any,
    ];

    /// The modes that lie only about quotes or movers. Those of [`Self::ALL`] lie by quotes too, to a subscriber that holds some.
    pub const QUOTED: [Self; 2] = [Self::FalseQuote, Self::FalseMovers];

    /// The modes that are honest until something happens at the exchange.
    pub const LURKING: [Self; 1] = [Self::HideLag];

    /// The modes that only try to keep a subscriber from a better relay.
    pub const TRICKS: [Self; 10] = [
        Self::Full,
        Self::Heads,
        Self::Late,
        Self::Slip,
        Self::Refuse,
        Self::HoldNonces,
        Self::OldList,
        Self::FeignLate,
        Self::Fitful,
        Self::Queue,
    ];

    /// Whether the [`Doctor`](crate::Doctor) makes its lies.
    pub(crate) fn is_doctored(self) -> bool {
        matches!(self, Self::Drop | Self::Forge | Self::Alter | Self::Swap)
    }
}

impl fmt::Display for Mode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::HoldNonces => f.pad("hold-nonces"),
            Self::FeignLate => f.pad("feign-late"),
            Self::OldList => f.pad("old-list"),
            Self::HideLag => f.pad("hide-lag"),
            Self::FalseQuote => f.pad("false-quote"),
            Self::FalseMovers => f.pad("false-movers"),
            _ => f.pad(&format!("{self:?}").to_lowercase()),
        }
    }
}

impl FromStr for Mode {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let modes = || Self::ALL.into_iter().chain(Self::QUOTED).chain(Self::TRICKS).chain(Self::LURKING);
        modes().find(|mode| mode.to_string() == text).ok_or_else(|| {
            let names = modes().map(|mode| mode.to_string()).collect::<Vec<_>>().join(", ");
            format!("{text:?} is no lying mode; the modes are {names}")
        })
    }
}

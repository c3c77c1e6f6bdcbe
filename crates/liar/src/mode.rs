//! The kinds of lie.

use std::fmt;
use std::str::FromStr;

/// How a relay lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    /// Leaves out a trade.
    Drop,
    /// Invents a trade.
    Forge,
    /// Changes a trade.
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
    /// Draws one of the others for each connection.
    Any,
}

impl Mode {
    /// Every mode, with [`Self::Any`] last.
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
}

impl fmt::Display for Mode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

impl FromStr for Mode {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Self::ALL.into_iter().find(|mode| mode.to_string() == text).ok_or_else(|| {
            let names = Self::ALL.map(|mode| mode.to_string()).join(", ");
            format!("{text:?} is no lying mode; the modes are {names}")
        })
    }
}

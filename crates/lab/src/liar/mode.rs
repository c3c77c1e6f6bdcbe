//! The kinds of lie, and the file through which a running liar is told which to tell.

use std::path::Path;
use std::{fmt, fs, str::FromStr};

use anyhow::Context;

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

/// The mode that a file names, or `None` for `honest`.
pub(super) fn read_orders(orders: &Path) -> anyhow::Result<Option<Mode>> {
    let text = fs::read_to_string(orders).with_context(|| format!("cannot read {}", orders.display()))?;
    (text.trim() != "honest").then(|| text.trim().parse().map_err(anyhow::Error::msg)).transpose()
}

/// How many lies the liar that takes its orders from the file `orders` has told since it started.
pub fn told(orders: &Path) -> u64 {
    fs::read_to_string(orders.with_extension("told"))
        .ok()
        .and_then(|text| text.trim().parse().ok())
        .unwrap_or(0)
}

/// Replaces what [`told`] reads, in one step.
pub(super) fn report(orders: &Path, told: u64) -> anyhow::Result<()> {
    crate::replace::replace_file(&orders.with_extension("told"), told.to_string())
}

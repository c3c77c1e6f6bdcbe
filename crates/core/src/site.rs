//! What the operator says of a relay beside its address.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The sites of a feed's relays, by their addresses as listed. A relay that is missing has the default.
pub type Sites = BTreeMap<String, Site>;

/// Where a relay is, who runs it, and how large it is. Subscribers use this only to choose among relays.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Site {
    /// Relays of one region are about equally far from any subscriber, and may fail together.
    pub region: Option<Label>,
    /// Relays of one company may fail or lie together.
    pub company: Option<Label>,
    /// Among relays that are equally near, each gets subscribers in proportion to this.
    pub weight: NonZeroU32,
}

impl Default for Site {
    fn default() -> Self {
        Self { region: None, company: None, weight: NonZeroU32::new(100).expect("it is not zero") }
    }
}

/// The name of a region or a company. It has no capitals, so that one name has one spelling.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Label(Arc<str>);

/// This text is no [`Label`].
#[derive(Debug, thiserror::Error)]
#[error("a region or a company is 1 to {most} of a-z, 0-9, '.', '_' and '-', not {0:?}", most = Label::MAX_BYTES)]
pub struct LabelError(String);

impl Label {
    /// The length of the longest.
    pub const MAX_BYTES: usize = 32;

    /// Its text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Label {
    type Err = LabelError;

    fn from_str(text: &str) -> Result<Self, LabelError> {
        let is_valid = (1..=Self::MAX_BYTES).contains(&text.len())
            && text.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'.' | b'_' | b'-'));
        if is_valid { Ok(Self(text.into())) } else { Err(LabelError(text.into())) }
    }
}

impl TryFrom<String> for Label {
    type Error = LabelError;

    fn try_from(text: String) -> Result<Self, LabelError> {
        text.parse()
    }
}

impl From<Label> for String {
    fn from(label: Label) -> Self {
        label.as_str().into()
    }
}

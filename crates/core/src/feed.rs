//! A feed's identity and its grid of epochs.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::codec::{Encoded, Put};
use crate::{Access, Digest, Epoch, PublicKey, Sites, Tag, secret};

/// The version of the feed file, and of how signed strings start. Each head states its own [`crate::Format`].
pub const FORMAT_VERSION: u8 = 1;

/// What a subscriber must know and trust. Every signature binds all of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    /// Random, so that a recreated feed is another feed.
    pub id: Digest,
    /// The offline key that delegates to signing keys.
    pub root_key: PublicKey,
    /// When epoch 0 starts, in nanoseconds since 1970: a multiple of `epoch_ns`.
    pub genesis_ns: u64,
    /// The length of an epoch.
    pub epoch_ns: u64,
}

impl Feed {
    /// The first instant of `epoch`.
    pub fn start_ns(&self, epoch: Epoch) -> u64 {
        self.genesis_ns.saturating_add(epoch.0.saturating_mul(self.epoch_ns))
    }

    /// The first instant after `epoch`.
    pub fn end_ns(&self, epoch: Epoch) -> u64 {
        self.start_ns(epoch).saturating_add(self.epoch_ns)
    }

    /// The first epoch that ends at `time_ns` or later. So an epoch's end names that epoch.
    pub fn epoch_ending(&self, time_ns: u64) -> Epoch {
        self.epoch_at(time_ns.saturating_sub(1)).unwrap_or_default()
    }

    /// The epoch that holds `time_ns`, unless that is before the genesis.
    pub fn epoch_at(&self, time_ns: u64) -> Option<Epoch> {
        Some(Epoch(time_ns.checked_sub(self.genesis_ns)? / self.epoch_ns))
    }

    /// How every signed string starts.
    pub fn signing_prefix(&self, tag: Tag) -> Vec<u8> {
        // Room for a head, so that no update's message has to grow.
        let mut out = Vec::with_capacity(128);
        out.extend([tag as u8, FORMAT_VERSION]);
        self.id.encode(&mut out);
        out.put_varint(self.genesis_ns);
        out.put_varint(self.epoch_ns);
        out
    }
}

/// `feed.toml`: the public description of a feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedFile {
    /// See [`FORMAT_VERSION`].
    pub version: u8,
    /// The feed.
    #[serde(flatten)]
    pub feed: Feed,
    /// Signing keys with a lower serial are retired.
    pub lowest_serial: u32,
    /// Where relays fetch the feed, as `host:port`.
    pub upstreams: Vec<String>,
    /// Where subscribers connect, as `host:port` or a URL.
    pub relays: Vec<String>,
    /// The operator's relay that keeps all history, if there is one. Subscribers ask it for what the others have deleted.
    pub archive: Option<String>,
    /// The serial of the signed list that `relays` was copied from, or 0 before the first. Files from release 0.1
    /// do not say.
    pub list_serial: Option<u64>,
    /// That list's signature, so that a relay which starts from this file can pass the list on.
    pub list_signature: Option<ListSignature>,
    /// If that list has sites, the signature of its form without them.
    pub plain_list_signature: Option<ListSignature>,
    /// The regions, companies and weights of `relays`.
    #[serde(default, skip_serializing_if = "Sites::is_empty")]
    pub sites: Sites,
    /// If that list closes the feed, who may read it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub closed: Option<Access>,
}

/// The root key's, over a list of relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListSignature(#[serde(with = "hex")] pub [u8; 64]);

/// Why text is no feed file.
#[derive(Debug, thiserror::Error)]
pub enum FeedFileError {
    /// It is not the expected TOML.
    #[error("{0}")]
    Toml(#[from] secret::TomlError),
    /// It was written by a later release.
    #[error("the feed has format version {0}, and this program reads version {FORMAT_VERSION}")]
    Version(u8),
    /// Its epochs do not lie on a grid.
    #[error("epoch_ns must be at least a millisecond, and genesis_ns a multiple of it")]
    Grid,
}

impl FeedFile {
    /// The file of a feed that still has its first key and its first list of relays, with no sites and no archive.
    pub fn new(feed: Feed, upstreams: Vec<String>, relays: Vec<String>) -> Self {
        Self {
            version: FORMAT_VERSION,
            feed,
            lowest_serial: 1,
            upstreams,
            relays,
            archive: None,
            list_serial: Some(0),
            list_signature: None,
            plain_list_signature: None,
            sites: Sites::default(),
            closed: None,
        }
    }
}

impl FromStr for FeedFile {
    type Err = FeedFileError;

    fn from_str(text: &str) -> Result<Self, FeedFileError> {
        let file: Self = secret::from_toml(text)?;
        if file.version != FORMAT_VERSION {
            Err(FeedFileError::Version(file.version))
        } else if file.feed.epoch_ns < 1_000_000 || !file.feed.genesis_ns.is_multiple_of(file.feed.epoch_ns) {
            Err(FeedFileError::Grid)
        } else {
            Ok(file)
        }
    }
}

impl fmt::Display for FeedFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&toml::to_string_pretty(self).map_err(|_| fmt::Error)?)
    }
}

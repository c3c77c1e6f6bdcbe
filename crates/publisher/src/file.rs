//! `publisher.toml`: a publisher's credentials and where to find the exchange.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::tls::Credentials;

/// The contents of `publisher.toml`, which is secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublisherFile {
    /// The publisher's number, which its certificate repeats.
    pub id: u64,
    /// The exchange nodes, as `host:port`. One live member is enough to find the others.
    pub nodes: Vec<String>,
    /// Seconds to keep trying while no node takes trades.
    pub patience_s: u64,
    /// What proves that this is a publisher.
    pub tls: Credentials,
}

impl PublisherFile {
    /// Reads the file. Errors name it, and never quote it.
    pub fn load(path: &Path) -> io::Result<Self> {
        let failure = |kind, cause: &str| io::Error::new(kind, format!("{}: {cause}", path.display()));
        let text =
            std::fs::read_to_string(path).map_err(|error| failure(error.kind(), &error.to_string()))?;
        toml::from_str(&text).map_err(|error| {
            failure(io::ErrorKind::InvalidData, &format!("not a publisher file: {}", error.message()))
        })
    }
}

//! Where a node listens, and where others reach it.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tickproof_core::secret::hide_address;
use tickproof_protocol::Address;

use crate::member::Member;

/// One node's addresses, each as `host:port`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeAddresses {
    /// Where members, publishers and the operator reach it, by TLS.
    pub address: String,
    /// Where relays fetch the feed.
    pub feed: String,
    /// Where it serves metrics and health checks, if anywhere.
    pub metrics: Option<String>,
    /// What it binds for `address`, if that is something else.
    pub listen: Option<String>,
    /// What it binds for `feed`, if that is something else.
    pub feed_listen: Option<String>,
}

impl NodeAddresses {
    /// A node that binds the addresses that it is reached at, and serves no metrics.
    pub fn new(address: impl Into<String>, feed: impl Into<String>) -> Self {
        Self { address: address.into(), feed: feed.into(), metrics: None, listen: None, feed_listen: None }
    }

    pub(crate) fn member(&self) -> Member {
        Member { address: self.address.clone(), feed: self.feed.clone() }
    }

    pub(crate) fn check(&self) -> Result<()> {
        let optional = [&self.metrics, &self.listen, &self.feed_listen].into_iter().flatten();
        [&self.address, &self.feed].into_iter().chain(optional).try_for_each(|address| check_address(address))
    }
}

/// Checks that `address` is one that subscribers can dial: `host:port`, or a URL.
pub fn check_relay_address(address: &str) -> Result<()> {
    let parsed = address.parse::<Address>().ok().with_context(|| {
        format!(
            "{:?} is not an address such as HOST:PORT, tls://HOST:PORT or wss://HOST/PATH",
            hide_address(address)
        )
    })?;
    check_address(&parsed.endpoint())
}

/// Checks that `address` has the form `host:port`.
pub fn check_address(address: &str) -> Result<()> {
    let parts = address.rsplit_once(':');
    let valid = parts.is_some_and(|(host, port)| {
        !host.is_empty()
            && host.chars().all(|c| c.is_ascii_alphanumeric() || "-_.:[]%".contains(c))
            && port.parse::<u16>().is_ok_and(|port| port != 0)
    });
    ensure!(valid, "{:?} is not an address such as exchange-0.example.com:7000", hide_address(address));
    Ok(())
}

#[test]
fn a_refusal_quotes_no_password() {
    for address in ["me:s3cret@host:1", "wss://me:s3cret@host", "me:s3cret/@host:1", "host:1/?s3cret"] {
        assert!(!check_address(address).unwrap_err().to_string().contains("s3cret"), "{address}");
    }
}

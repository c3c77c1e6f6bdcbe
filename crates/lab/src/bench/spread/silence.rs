//! Makes one machine fall silent, by dropping the feed's packets in its own firewall.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;

const TABLE: &str = "inet tickproof_bench";

/// A firewall table that drops nothing until it is told to, and is removed with this.
pub struct Silencer {
    until: Mutex<Instant>,
}

/// The ports of a whole machine.
pub const ALL_PORTS: RangeInclusive<u16> = 1..=65_534;

impl Silencer {
    /// For the packets from or to the ports of these addresses. All others pass, so the machine stays within reach.
    pub fn new<'a>(addresses: impl IntoIterator<Item = &'a String>) -> Result<Self> {
        let ports = addresses.into_iter().map(|address| port_of(address)).collect::<Result<BTreeSet<_>>>()?;
        let rule =
            |node, peer| format!("meta l4proto {{ tcp, udp }} th {node} {ports:?} th {peer} @peers drop;");
        let rules = rule("sport", "dport") + &rule("dport", "sport");
        let chain = |hook| format!("chain {hook} {{ type filter hook {hook} priority 0; {rules} }};");
        let chains = ["input", "output"].map(chain).concat();
        nft(&format!("add table {TABLE}; delete table {TABLE}"))?;
        nft(&format!(
            "table {TABLE} {{ set peers {{ type inet_service; flags interval, timeout; }}; {chains} }}"
        ))?;
        Ok(Self { until: Instant::now().into() })
    }

    pub fn is_silent(&self) -> bool {
        Instant::now() < *self.until.lock()
    }

    /// Drops those whose other port is in `peers`. The kernel ends the silence, so it ends even if this process is killed.
    pub fn silence(&self, peers: RangeInclusive<u16>, length: Duration) -> Result<()> {
        *self.until.lock() = Instant::now() + length;
        let ((first, last), seconds, ms) =
            (peers.into_inner(), length.as_secs(), length.subsec_millis().max(1));
        nft(&format!("add element {TABLE} peers {{ {first}-{last} timeout {seconds}s{ms}ms }}"))
    }
}

impl Drop for Silencer {
    fn drop(&mut self) {
        let _ = nft(&format!("delete table {TABLE}"));
    }
}

pub fn port_of(address: &str) -> Result<u16> {
    address
        .rsplit(':')
        .next()
        .and_then(|port| port.parse().ok())
        .with_context(|| format!("{address} has no port"))
}

fn nft(script: &str) -> Result<()> {
    crate::line::run(Command::new("nft").arg(script)).context("injecting faults needs nftables and root")
}

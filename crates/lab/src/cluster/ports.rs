//! Loopback ports that stay a cluster's own while its nodes are down.
//!
//! Nodes get even ports, and whoever drew one listens on the odd one above it. Anybody else who draws the same pair
//! fails to bind that, even when the node has not started or has been killed.
//!
//! A cluster's folder outlives that listener, and may be started again. So each of its ports also gets a link to the
//! folder's layout, and is not drawn for as long as that file names it.

use std::fs;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};

/// Below the ports that kernels give to outgoing connections.
/// Above 10080, the highest that browsers refuse to connect to.
const PAIRS: Range<u16> = 5_050..16_000;

/// Draws before concluding that the range is used up.
const ATTEMPTS: usize = 1_000;

/// Hands out addresses, and keeps them reserved until it is dropped.
pub struct Ports {
    /// With a base port, the next in the row.
    next: Option<u32>,
    guards: Vec<TcpListener>,
    /// The file in which its addresses are going to be kept, if any.
    layout: Option<PathBuf>,
}

impl Ports {
    /// Consecutive ports from `base`, which are not reserved, or else free ones drawn at random.
    pub fn new(base: Option<u16>) -> Self {
        Self { next: base.map(u32::from), guards: Vec::new(), layout: None }
    }

    /// Has drawn ports stay reserved for as long as the file `layout` names them.
    pub(super) fn kept_in(self, layout: PathBuf) -> Self {
        Self { layout: Some(layout), ..self }
    }

    /// An address on which nothing listens.
    pub fn take(&mut self) -> Result<String> {
        self.take_on(Ipv4Addr::LOCALHOST)
    }

    /// The same on another of this machine's addresses.
    pub(super) fn take_on(&mut self, host: Ipv4Addr) -> Result<String> {
        let port = match &mut self.next {
            Some(next) => {
                let port = u16::try_from(*next).ok().filter(|port| *port > 0);
                let port = port.context("the base port leaves too few ports between 1 and 65535")?;
                *next += 1;
                check_free(port).with_context(|| format!("cannot use port {port}"))?;
                port
            }
            None => self.draw()?,
        };
        Ok(format!("{host}:{port}"))
    }

    /// Reserves an address that an earlier run drew, as far as that is still possible.
    pub(super) fn keep(&mut self, address: &str) {
        if let Some(port) = address.rsplit(':').next().and_then(|port| port.parse::<u16>().ok())
            && let Ok(guard) = TcpListener::bind((Ipv4Addr::LOCALHOST, port | 1))
        {
            self.reserve(port, guard);
        }
    }

    /// A cluster still runs where the link cannot be written.
    fn reserve(&mut self, port: u16, guard: TcpListener) {
        self.guards.push(guard);
        if let Some(layout) = &self.layout {
            let link = links().join(port.to_string());
            let _ =
                (fs::create_dir(links()), fs::remove_file(&link), std::os::unix::fs::symlink(layout, &link));
        }
    }

    fn draw(&mut self) -> Result<u16> {
        for _ in 0..ATTEMPTS {
            let port = 2 * rand::random_range(PAIRS);
            if let Ok(guard) = TcpListener::bind((Ipv4Addr::LOCALHOST, port | 1))
                && !is_kept(port)
                && check_free(port).is_ok()
            {
                self.reserve(port, guard);
                return Ok(port);
            }
        }
        bail!("found no free port on {}", Ipv4Addr::LOCALHOST)
    }
}

/// The folder of the links. It does not follow `TMPDIR`, since programs that differ in that still share their ports.
fn links() -> PathBuf {
    format!("/tmp/tickproof-ports-{}", rustix::process::getuid().as_raw()).into()
}

/// Whether some cluster's layout still names a port.
fn is_kept(port: u16) -> bool {
    fs::read_to_string(links().join(port.to_string())).is_ok_and(|text| text.contains(&format!(":{port}\"")))
}

/// Relays use one number for both TCP and UDP.
fn check_free(port: u16) -> std::io::Result<()> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))?;
    UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).map(drop)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn clusters_never_share_a_port() {
        let mut clusters = [Ports::new(None), Ports::new(None)];
        let addresses: HashSet<_> = (0..400).map(|i| clusters[i % 2].take().unwrap()).collect();
        assert_eq!(addresses.len(), 400);
    }
}

//! Sends and receives many datagrams in few system calls, on Linux.
//!
//! A [`Port`] answers from the address that was asked, and hands a train of datagrams to the kernel as one. With an
//! [`Interface`] it writes whole frames to the network card, past the kernel's routing and firewall.

mod batch;
mod inbox;
mod port;
mod queue;
mod raw;
mod sent;

use std::net::{IpAddr, SocketAddr};

pub use inbox::{Inbox, MAX_RECEIVED_BYTES};
pub use port::Port;
pub use raw::Interface;
pub use sent::Sent;

/// The two addresses of a datagram. On an IPv6 port, an IPv4 peer's are both mapped to IPv6.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ends {
    /// The peer's.
    pub remote: SocketAddr,
    /// The one that the peer asked, if the port is bound to all of the machine's.
    pub local: Option<IpAddr>,
}

/// What a [`Port`] has learnt of the route to one peer. The caller keeps it beside the peer's [`Ends`], which spares the port
/// a table of peers and a cache miss for each train. It starts as zeros, and must again whenever the ends change.
pub type RouteNote = [u32; 3];

//! What a subscriber asks of its driver.

use std::sync::Arc;

/// Names one connection to a relay. None is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u32);

/// For the driver.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Open a connection, and report a failure as its closing.
    Connect {
        /// Its name from now on.
        link: LinkId,
        /// Where to.
        relay: Arc<str>,
    },
    /// Write bytes, as soon as the connection is open.
    Send {
        /// The connection.
        link: LinkId,
        /// The bytes.
        bytes: Vec<u8>,
    },
    /// Send a datagram to the connection's remote address and port. Knocks and pings go from one socket, and
    /// whatever comes to it is passed on.
    Knock {
        /// The connection.
        link: LinkId,
        /// The datagram.
        bytes: Vec<u8>,
    },
    /// Send a datagram to a relay, which may have no connection.
    Ping {
        /// Where to.
        relay: Arc<str>,
        /// The datagram.
        bytes: Vec<u8>,
    },
    /// Drop a connection, with whatever is unread or unwritten.
    Close {
        /// The connection.
        link: LinkId,
    },
}

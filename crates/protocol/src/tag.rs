//! What ties a datagram to its lease.

/// On every datagram, both ways. A subscriber draws one for each relay, so that strangers cannot forge either side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Tag(pub u64);

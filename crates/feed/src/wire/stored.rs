//! A relay's word on what it has stored, which acknowledgements wait for.

use tickproof_core::{Digest, Epoch};

use super::codec::fields;

/// A run of epochs that a relay has written. A relay of the operator's has synced them too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stored {
    /// The epoch after the last that it has yet to fetch. Any from here to `first` that it lacks are past its retention, or
    /// gone from its upstreams.
    pub settled: Epoch,
    /// The epoch after the last that it lacks.
    pub first: Epoch,
    /// The newest.
    pub last: Epoch,
    /// The digest of that one's head, which says what history they are of.
    pub head: Digest,
}

/// What a relay of the operator's tells each member after each epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Synced {
    /// The epochs on its disk.
    pub epochs: Stored,
    /// Empty. Members of release 0.5.0 read a string here.
    pub unused: String,
}

fields!(Stored: settled, first, last, head);
fields!(Synced: epochs, unused);

//! What travels between a node and those that follow it.
//!
//! A connection opens with [`PREAMBLE`]. Then each frame is a 4-byte little-endian length, a kind byte and a
//! payload. The first frame is a [`Request::Hello`].

mod codec;
pub(crate) mod credentials;
mod datagram;
mod edge;
mod extensions;
mod kept;
mod lineup;
mod messages;
mod parcel;
mod report;
mod socket;
mod stored;
mod testimony;
mod udp;
pub(crate) mod web;

pub use self::edge::Edge;
pub use codec::KeyedHead;
pub(crate) use codec::{Field, field, fields, frame, unframe, variants};
pub use datagram::{Channel, Datagram, MAX_DATAGRAM_BYTES, Receipt, key_of};
pub use extensions::HelloExtensions;
pub(crate) use kept::Issue;
pub use kept::{Holdings, Keepers, SignedHoldings, SignedKept};
pub use lineup::{Lineup, Place, Seat, SignedLineup};
pub use messages::{
    ArchiveState, Beat, HEADS_PAGES, Hello, Lack, MAX_LIST_BYTES, MAX_REQUEST_BYTES, MAX_ROOTS, Refusal,
    Reply, Request, Time, Welcome,
};
pub use parcel::{
    Assembly, Label, MAX_EPOCH_BYTES, MAX_REST_BYTES, Packed, Parcel, Piece, Portion, Signed, pack, unpack,
    unpacking,
};
pub use report::{Fork, Report};
pub(crate) use socket::{CONNECT_TIME, read_frame_within, while_working};
pub use socket::{
    CallError, EXTENDED_PREAMBLE, PREAMBLE, PREFIX, SILENCE, connect, connect_with, endpoint, invalid,
    read_frame, read_reply, write_frame,
};
pub use stored::{Stored, Synced};
pub use testimony::{Knowledge, Testimony};
pub(crate) use udp::{Route, Udp};
pub use web::UPGRADE;

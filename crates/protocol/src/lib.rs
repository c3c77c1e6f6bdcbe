//! The messages between a subscriber and a relay, and the tools that pace them.
//!
//! A subscriber sends [`Request`]s and a relay sends [`Reply`]s. On a stream each is a frame, and the subscriber
//! starts with [`PREAMBLE`]. By datagram each request travels alone, and the replies that leave together are a
//! *train*, cut into [`Fragment`]s. Evidence is opaque here: only the verifier reads it.
#![forbid(unsafe_code)]

mod address;
mod backoff;
mod bucket;
mod cookie;
mod datagram;
mod extensions;
mod known_relays;
mod relay_list;
mod reply;
mod request;
mod revision;
mod show;
mod tag;

pub use address::{Address, AddressError, endpoint};
pub use backoff::Backoff;
pub use bucket::{Allowance, TokenBucket};
pub use cookie::{COOKIE_LIFE, Cookie, CookieKey};
pub use datagram::{Datagram, Fragment, MAX_DATAGRAM_BYTES, MAX_FRAGMENTS, SAFE_DATAGRAM_BYTES, Train};
pub use extensions::{
    Extensions, Layout, OLDEST_RELEASE, Plain, THIS_RELEASE, UNKNOWN_EXTENSION, put_extension,
};
pub use known_relays::KnownRelays;
pub use relay_list::{RelayList, Sited};
pub use reply::{Advice, MAX_REASON_BYTES, MAX_REPLY_BYTES, Millis, Pong, REFUSALS, Reply, ReplyExtensions};
pub use request::{
    Entry, FeedPrefix, Holes, Intent, MAX_REQUEST_BYTES, Offer, Request, Want, WantExtensions,
};
pub use revision::{MAX_COUNTER, Revision};
pub use show::{Challenge, MAX_TOKEN_BYTES, Show};
pub use tag::Tag;

/// A subscriber's first bytes on a stream and in each datagram. They end in the protocol's version.
pub const PREAMBLE: [u8; 4] = *b"TPS2";
/// A WebSocket's URL may have a query that starts with this. The rest is the stream's first bytes in base64url, which a relay
/// then reads a round trip sooner. The stream has them too, for a relay that does not see the query.
pub const AHEAD: &str = "tickproof=";
/// The most bytes that are sent so. Web servers take a URL of that length.
pub const MAX_AHEAD_BYTES: usize = 1500;

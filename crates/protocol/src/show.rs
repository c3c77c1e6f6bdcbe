//! How a subscriber shows a token to a relay of a closed feed.

use std::fmt;

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::{Feed, PublicKey, SecretKey};

use crate::{Cookie, endpoint};

/// The longest token, which leaves a [`Show`] room in one datagram.
pub const MAX_TOKEN_BYTES: usize = 1024;

/// The start of what is signed. No tag of the proof format is a letter, and no JWT has a space.
const SHOWING: &[u8] = b"tickproof token shown 1\0";

/// A relay's request for a [`Show`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Challenge {
    /// What to sign. It fits only this connection, or this address and tag.
    pub cookie: Cookie,
    /// Whether the relay has dropped the subscriber's Wants. If not, it serves them, and the token that it has seen is ending.
    pub has_dropped: bool,
}

/// A token, and the proof that its holder has sent it to this relay. Nobody who sees it can use it anywhere else.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Show<'a> {
    /// One that the relay has sent: alone, with a pong, or as a [`Challenge`].
    pub cookie: Cookie,
    signature: [u8; 64],
    /// It names the key that has signed.
    pub token: &'a str,
}

impl<'a> Show<'a> {
    /// Answers the `cookie` of the relay that is listed as `relay`.
    pub fn sign(token: &'a str, key: &SecretKey, feed: &Feed, relay: &str, cookie: Cookie) -> Self {
        Self { cookie, signature: key.sign(&message(feed, relay, cookie)), token }
    }

    /// Whether `key` has signed it for this relay.
    pub fn is_signed(&self, key: &PublicKey, feed: &Feed, relay: &str) -> bool {
        key.verify(&message(feed, relay, self.cookie), &self.signature).is_ok()
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.cookie.0);
        out.extend_from_slice(&self.signature);
        out.put_blob(self.token.as_bytes());
    }

    pub(crate) fn decode(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let show =
            Self { cookie: Cookie(reader.array()?), signature: reader.array()?, token: reader.text()? };
        if show.token.len() <= MAX_TOKEN_BYTES { Ok(show) } else { Err(Malformed("too long a token")) }
    }
}

impl fmt::Debug for Show<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Show").field("cookie", &self.cookie).finish_non_exhaustive()
    }
}

fn message(feed: &Feed, relay: &str, cookie: Cookie) -> Vec<u8> {
    [SHOWING, &feed.id.0, &cookie.0, endpoint(relay).as_bytes()].concat()
}

impl Encoded for Challenge {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.cookie.0);
        out.push(self.has_dropped.into());
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self { cookie: Cookie(reader.array()?), has_dropped: reader.byte()? != 0 })
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::{Digest, RootKey};

    use super::*;
    use crate::relay_list::tests::feed;
    use crate::{Request, SAFE_DATAGRAM_BYTES, Tag};

    #[test]
    fn a_show_fits_one_datagram_key_feed_relay_and_cookie() {
        let (key, feed) = (SecretKey::new(&[1; 32]), feed(&RootKey::new(&[2; 32])));
        let token = "t".repeat(MAX_TOKEN_BYTES);
        let show = Show::sign(&token, &key, &feed, "tls://a:1", Cookie([3; 12]));
        let datagram = Request::Show(show).to_datagram(Tag(4));
        assert!(datagram.len() <= SAFE_DATAGRAM_BYTES);
        assert_eq!(Request::from_datagram(&datagram), Ok((Tag(4), Request::Show(show))));
        assert!(show.is_signed(&key.public(), &feed, "a:1"));
        assert!(!show.is_signed(&key.public(), &feed, "b:1"));
        assert!(!show.is_signed(&PublicKey::of(&[5; 32]), &feed, "a:1"));
        assert!(!show.is_signed(&key.public(), &Feed { id: Digest([6; 32]), ..feed }, "a:1"));
        assert!(!Show { cookie: Cookie([7; 12]), ..show }.is_signed(&key.public(), &feed, "a:1"));
        assert!(!format!("{show:?}").contains("ttt"));
    }
}

//! A stateless proof that a subscriber receives at its address.

use std::hash::{Hash, Hasher};
use std::net::SocketAddr;

use siphasher::sip::SipHasher24;
use tickproof_core::{MS, Nanos, SECOND};

use crate::Tag;

/// How long a relay accepts a cookie.
pub const COOKIE_LIFE: Nanos = 60 * SECOND;

/// When a relay made it, in milliseconds that wrap, and the relay's code for that time, an address and a tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cookie(pub [u8; 12]);

/// A relay's secret for its cookies.
#[derive(Clone)]
pub struct CookieKey(SipHasher24);

impl CookieKey {
    /// A key from random bytes.
    pub fn new(secret: &[u8; 16]) -> Self {
        Self(SipHasher24::new_with_key(secret))
    }

    /// The cookie for whoever sent `tag` from `address`.
    pub fn issue(&self, address: SocketAddr, tag: Tag, now: Nanos) -> Cookie {
        self.cookie(address, tag, (now / MS) as u32)
    }

    /// How long ago the cookie was issued, if it was for this address and tag.
    pub fn age(&self, cookie: Cookie, address: SocketAddr, tag: Tag, now: Nanos) -> Option<Nanos> {
        let made_ms = u32::from_le_bytes(*cookie.0.first_chunk()?);
        (self.cookie(address, tag, made_ms) == cookie)
            .then(|| Nanos::from(((now / MS) as u32).wrapping_sub(made_ms)) * MS)
    }

    fn cookie(&self, address: SocketAddr, tag: Tag, made_ms: u32) -> Cookie {
        let (mut hasher, mut bytes) = (self.0, [0; 12]);
        (address, tag, made_ms).hash(&mut hasher);
        bytes[..4].copy_from_slice(&made_ms.to_le_bytes());
        bytes[4..].copy_from_slice(&hasher.finish().to_le_bytes());
        Cookie(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cookie_fits_one_key_address_tag_and_time() {
        let (key, here) = (CookieKey::new(&[1; 16]), "192.0.2.1:5000".parse().unwrap());
        let cookie = key.issue(here, Tag(7), 5 * MS);
        assert_eq!(key.age(cookie, here, Tag(7), 45 * MS), Some(40 * MS));
        assert_eq!(key.age(cookie, here, Tag(8), 45 * MS), None);
        assert_eq!(key.age(cookie, "192.0.2.1:5001".parse().unwrap(), Tag(7), 45 * MS), None);
        assert_eq!(CookieKey::new(&[2; 16]).age(cookie, here, Tag(7), 45 * MS), None);
        for index in 0..cookie.0.len() {
            let mut changed = cookie;
            changed.0[index] ^= 1;
            assert_eq!(key.age(changed, here, Tag(7), 45 * MS), None);
        }
    }
}

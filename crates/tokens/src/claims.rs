//! What a token says.

use std::num::NonZeroU64;
use std::time::{Duration, UNIX_EPOCH};

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tickproof_core::{Access, Feed, MS, NEVER, Nanos, PublicKey, SECOND, SecretKey};
use tickproof_delivery::relay::Rights;

use crate::{Jwk, jwt};

/// The issuer whose key is the feed's root key. It needs no place on the list.
pub const OPERATOR: &str = "operator";

/// The longest name of a holder.
const MAX_HOLDER_BYTES: usize = 128;
/// How far an issuer's clock may be ahead, for `nbf`.
const SKEW: Nanos = 30 * SECOND;

/// A token's claims. Any others are ignored.
#[derive(Clone, Serialize, Deserialize)]
pub struct Claims {
    /// The issuer's name.
    pub iss: String,
    /// That issuer's name for the holder.
    pub sub: String,
    aud: Audience,
    /// When it expires, in seconds since 1970.
    pub exp: serde_json::Number,
    #[serde(skip_serializing_if = "Option::is_none")]
    nbf: Option<serde_json::Number>,
    /// The holder's key.
    pub cnf: Confirmation,
    /// See [`Rights::queries`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_queries: Option<u32>,
    /// See [`Rights::step`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_step_ms: Option<u32>,
    /// See [`Rights::bytes_per_second`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_bytes_per_s: Option<NonZeroU64>,
    /// See [`Rights::history`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_history_s: Option<u32>,
}

/// The ids of the feeds that it opens, in hex.
#[derive(Clone, Serialize, Deserialize)]
#[serde(untagged)]
enum Audience {
    One(String),
    Several(Vec<String>),
}

/// The key that must sign each showing of a token (RFC 7800).
#[derive(Clone, Serialize, Deserialize)]
pub struct Confirmation {
    /// That key.
    pub jwk: Jwk,
}

/// Why a token does not open a feed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    /// It cannot be read.
    #[error("the token is no JWT, or one of its claims is missing or of the wrong type")]
    Malformed,
    /// Its holder has no fit name.
    #[error("a token's holder has a name of 1 to {MAX_HOLDER_BYTES} bytes")]
    Holder,
    /// Its `aud` does not name the feed.
    #[error("the token is for another feed")]
    OtherFeed,
    /// The operator does not list its issuer.
    #[error("the token's issuer has been withdrawn, or was never listed")]
    Issuer,
    /// That issuer has not signed it.
    #[error("the token does not bear its issuer's EdDSA signature")]
    Signature,
    /// Its time is over.
    #[error("the token expired at {0}")]
    Expired(Timestamp),
    /// Its `nbf` has not come.
    #[error("the token is not valid yet")]
    Early,
    /// Its key has not signed the relay's address and challenge.
    #[error("the token names another key than this client's, or the relay was not dialled as {0}")]
    Stolen(String),
}

impl Claims {
    /// Those of a token without limits, which lasts for at least `life` from now.
    pub fn new(feed: &Feed, issuer: &str, holder: &str, key: &PublicKey, life: Duration) -> Self {
        let expires = UNIX_EPOCH.elapsed().unwrap_or_default().saturating_add(life);
        Self {
            iss: issuer.into(),
            sub: holder.into(),
            aud: Audience::One(hex::encode(feed.id.0)),
            exp: expires.as_secs().saturating_add(1).into(),
            nbf: None,
            cnf: Confirmation { jwk: Jwk::public(key) },
            max_queries: None,
            min_step_ms: None,
            max_bytes_per_s: None,
            max_history_s: None,
        }
    }

    /// The token, under its issuer's key.
    pub fn sign(&self, key: &SecretKey) -> String {
        jwt::sign(self, key)
    }

    /// What a token says. Nothing is checked.
    pub fn read(token: &str) -> Result<Self, TokenError> {
        jsonwebtoken::dangerous::insecure_decode_claims(token).or(Err(TokenError::Malformed))
    }

    /// Checks that a listed issuer has signed `token`, which these were read from, for this feed. Returns that issuer's key.
    pub fn check(&self, token: &str, feed: &Feed, access: &Access) -> Result<PublicKey, TokenError> {
        let feeds = match &self.aud {
            Audience::One(one) => std::slice::from_ref(one),
            Audience::Several(several) => several,
        };
        if !(1..=MAX_HOLDER_BYTES).contains(&self.sub.len()) {
            Err(TokenError::Holder)
        } else if !feeds.contains(&hex::encode(feed.id.0)) {
            Err(TokenError::OtherFeed)
        } else {
            let key = issuer_key(&self.iss, feed, access).ok_or(TokenError::Issuer)?;
            jwt::is_signed(token, &key).then_some(key).ok_or(TokenError::Signature)
        }
    }

    /// Checks that it holds at this time since 1970.
    pub fn check_time(&self, now: Nanos) -> Result<(), TokenError> {
        if self.nbf.as_ref().is_some_and(|start| time(start) > now + SKEW) {
            return Err(TokenError::Early);
        }
        check_expiry(self.expires(), now)
    }

    pub(crate) fn expires(&self) -> Nanos {
        time(&self.exp)
    }

    pub(crate) fn rights(&self) -> Rights {
        Rights {
            queries: self.max_queries,
            step: self.min_step_ms.map(|ms| Nanos::from(ms) * MS),
            bytes_per_second: self.max_bytes_per_s.map(NonZeroU64::get),
            history: self.max_history_s.map(|seconds| Nanos::from(seconds) * SECOND),
        }
    }
}

pub(crate) fn issuer_key(name: &str, feed: &Feed, access: &Access) -> Option<PublicKey> {
    if name == OPERATOR { Some(feed.root_key) } else { access.issuers.get(name).copied() }
}

pub(crate) fn check_expiry(expires: Nanos, now: Nanos) -> Result<(), TokenError> {
    let expired = || TokenError::Expired(Timestamp::from_second(expires / SECOND).unwrap_or_default());
    if now < expires { Ok(()) } else { Err(expired()) }
}

fn time(seconds: &serde_json::Number) -> Nanos {
    (seconds.as_f64().unwrap_or(0.0) as Nanos).clamp(0, 3 * (NEVER / SECOND)) * SECOND
}

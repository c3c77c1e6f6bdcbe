//! A relay's judge of tokens.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use tickproof_core::{Access, Feed, Nanos, nanos};
use tickproof_delivery::relay::{Account, Gate, Grant};
use tickproof_protocol::Show;

use crate::claims::{check_expiry, issuer_key};
use crate::{Accounts, Claims, TokenError};

/// The issuers on one signed list, as one relay sees them.
pub struct Issuers {
    /// The feed.
    pub feed: Feed,
    /// What the list says.
    pub access: Access,
    /// The relay's address in its credentials, which holders must sign.
    pub address: Option<String>,
    /// Outlives the list.
    pub accounts: Arc<Accounts>,
    /// Gives the time since 1970, as [`wall_clock`] does.
    pub clock: Box<dyn Fn() -> Nanos + Send + Sync>,
}

/// The system's time since 1970.
pub fn wall_clock() -> Nanos {
    UNIX_EPOCH.elapsed().map_or(0, nanos)
}

impl Gate for Issuers {
    fn now(&self) -> Nanos {
        (self.clock)()
    }

    fn admit(&self, show: &Show<'_>) -> Result<Grant, String> {
        let address = self.address.as_deref().ok_or("this relay has no credentials for a closed feed")?;
        let refuse = |claims: Option<&Claims>, is_genuine, error: TokenError| {
            let (names, reason) = (claims.map(|it| (&*it.iss, &*it.sub)), error.to_string());
            self.accounts.log_refusal(names.unwrap_or_default(), is_genuine, &reason, self.now());
            reason
        };
        let claims = Claims::read(show.token).map_err(|error| refuse(None, false, error))?;
        let key = claims.cnf.jwk.public_key().ok_or_else(|| refuse(None, false, TokenError::Malformed))?;
        let issuer_key = claims
            .check(show.token, &self.feed, &self.access)
            .map_err(|error| refuse(Some(&claims), false, error))?;
        if !show.is_signed(&key, &self.feed, address) {
            return Err(refuse(Some(&claims), false, TokenError::Stolen(address.into())));
        }
        claims.check_time(self.now()).map_err(|error| refuse(Some(&claims), true, error))?;
        let (expires, rights) = (claims.expires(), claims.rights());
        Ok(Grant { account: self.accounts.of(claims.iss, claims.sub), issuer_key, expires, rights })
    }

    fn lapse(&self, grant: &Grant) -> Option<String> {
        let is_listed = issuer_key(&grant.account.issuer, &self.feed, &self.access) == Some(grant.issuer_key);
        let outcome =
            if is_listed { check_expiry(grant.expires, self.now()) } else { Err(TokenError::Issuer) };
        outcome.err().map(|error| error.to_string())
    }

    fn note_refusal(&self, account: &Account, reason: &str) {
        self.accounts.log_refusal((&account.issuer, &account.holder), true, reason, self.now());
    }
}

#[cfg(test)]
mod tests {
    use data_encoding::BASE64URL_NOPAD;
    use serde_json::{Value, json};
    use tickproof_core::{Digest, PublicKey, SECOND, SecretKey};
    use tickproof_protocol::Cookie;

    use super::*;
    use crate::{OPERATOR, jwt};

    const ROOT: [u8; 32] = [1; 32];
    const BROKER: [u8; 32] = [2; 32];
    const ALICE: [u8; 32] = [3; 32];

    fn gate() -> Issuers {
        let feed = Feed { id: Digest([9; 32]), root_key: PublicKey::of(&ROOT), genesis_ns: 0, epoch_ns: 1 };
        let issuers = [("broker".into(), PublicKey::of(&BROKER))].into();
        let access = Access { members_key: PublicKey::of(&[4; 32]), issuers };
        Issuers {
            feed,
            access,
            address: Some("a:1".into()),
            accounts: Arc::default(),
            clock: Box::new(wall_clock),
        }
    }

    fn token(signer: &[u8; 32], changes: Value) -> String {
        let claims = Claims::new(
            &gate().feed,
            "broker",
            "alice",
            &PublicKey::of(&ALICE),
            std::time::Duration::from_secs(3600),
        );
        let mut claims = serde_json::to_value(claims).unwrap();
        claims.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        jwt::sign(&claims, &SecretKey::new(signer))
    }

    fn admit(token: &str, key: &[u8; 32], relay: &str) -> Result<Grant, String> {
        gate().admit(&Show::sign(token, &SecretKey::new(key), &gate().feed, relay, Cookie([0; 12])))
    }

    #[test]
    fn a_token_opens_only_its_feed_in_its_time_for_its_key_at_the_relay_that_was_signed() {
        let good = token(
            &BROKER,
            json!({"jti": "x", "exp": 4e9, "aud": ["b", "09".repeat(32)], "max_history_s": 2}),
        );
        assert_eq!(admit(&good, &ALICE, "a:1").ok().unwrap().rights.history, Some(2 * SECOND));
        assert!(admit(&token(&ROOT, json!({"iss": OPERATOR})), &ALICE, "a:1").is_ok());
        let unsigned =
            [&BASE64URL_NOPAD.encode(br#"{"alg":"none"}"#), good.split('.').nth(1).unwrap(), ""].join(".");
        for (token, key, relay, reason) in [
            (good.clone(), BROKER, "a:1", "another key"),
            (good, ALICE, "b:1", "not dialled as a:1"),
            (unsigned, ALICE, "a:1", "signature"),
            (token(&ALICE, json!({})), ALICE, "a:1", "signature"),
            (token(&BROKER, json!({"iss": OPERATOR})), ALICE, "a:1", "signature"),
            (token(&BROKER, json!({"iss": "other"})), ALICE, "a:1", "withdrawn"),
            (token(&BROKER, json!({"aud": "08".repeat(32)})), ALICE, "a:1", "another feed"),
            (token(&BROKER, json!({"exp": 60})), ALICE, "a:1", "expired at 1970-01-01T00:01:00Z"),
            (token(&BROKER, json!({"nbf": 1e300})), ALICE, "a:1", "not valid yet"),
            (token(&BROKER, json!({"exp": null})), ALICE, "a:1", "missing"),
            (token(&BROKER, json!({"max_queries": "1"})), ALICE, "a:1", "wrong type"),
            (token(&BROKER, json!({"sub": ""})), ALICE, "a:1", "1 to 128"),
        ] {
            let said = admit(&token, &key, relay).err().unwrap();
            assert!(said.contains(reason), "{said} lacks {reason}");
        }
    }

    #[test]
    fn a_grant_lapses_with_its_issuers_name_or_key() {
        let (grant, mut gate) = (admit(&token(&BROKER, json!({})), &ALICE, "a:1").ok().unwrap(), gate());
        assert_eq!(gate.lapse(&grant), None);
        gate.access.issuers.insert("broker".into(), PublicKey::of(&ALICE));
        assert_eq!(gate.lapse(&grant), Some(TokenError::Issuer.to_string()));
    }
}

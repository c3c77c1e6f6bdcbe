//! The tokens with which clusters and benchmarks read a closed feed.

use std::time::Duration;

use tickproof_core::SecretKey;
use tickproof_exchange::Operator;
use tickproof_tokens::{Claims, OPERATOR};

/// Longer than any run.
const LIFE: Duration = Duration::from_secs(7 * 24 * 3600);

/// A new key, and the operator's token for it.
pub(crate) fn issue(operator: &Operator, holder: &str) -> (SecretKey, String) {
    let key = SecretKey::new(&rand::random());
    let token =
        Claims::new(operator.feed(), OPERATOR, holder, &key.public(), LIFE).sign(&operator.issuer_key());
    (key, token)
}

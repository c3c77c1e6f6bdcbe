//! Issues and checks the tokens of a closed feed, and writes down what their holders use.
//!
//! A token is a JWT under EdDSA that names a key of its holder's. `docs/tokens.md` has its claims.
#![forbid(unsafe_code)]

mod accounts;
mod claims;
mod gate;
mod jwk;
mod jwt;

pub use accounts::Accounts;
pub use claims::{Claims, Confirmation, OPERATOR, TokenError};
pub use gate::{Issuers, wall_clock};
pub use jwk::{Jwk, KeyError, key_text, load_key, read_public_key};

//! The relays that a person names beside the feed's list, or in its place.

use std::sync::Arc;

use tickproof_core::FeedFile;
use tickproof_delivery::{Choice, Options};
use tickproof_protocol::KnownRelays;

use crate::{Address, AddressError};

/// The relays cannot be dialled.
#[derive(Debug, thiserror::Error)]
pub enum RelaysError {
    /// Neither the feed file nor the caller names one.
    #[error("there is no relay to connect to")]
    None,
    /// One of them has no address.
    #[error(transparent)]
    Malformed(#[from] AddressError),
}

/// Options for the `named` relays, tried in order, or else for the operator's list.
pub fn choose_relays(file: &FeedFile, named: Option<&[String]>) -> Result<Options, RelaysError> {
    let mut options = Options::new(file);
    if let Some(named) = named {
        let relays = named.iter().map(|relay| check_relay(relay)).collect::<Result<_, _>>()?;
        (options.relays, options.choice) = (KnownRelays::fixed(relays), Choice::InOrder);
    }
    if options.relays.relays().is_empty() { Err(RelaysError::None) } else { Ok(options) }
}

/// A relay's [`Address`], as [`Options`] take it.
pub fn check_relay(text: &str) -> Result<Arc<str>, AddressError> {
    text.parse::<Address>().map(|_| text.into())
}

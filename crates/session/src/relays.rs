//! The relays that a person names in place of the feed's list.

use std::sync::Arc;

use tickproof_core::FeedFile;
use tickproof_failover::{Choice, Options};

/// The relays cannot be dialled.
#[derive(Debug, thiserror::Error)]
pub enum RelaysError {
    /// Neither the feed file nor the caller names one.
    #[error("there is no relay to connect to")]
    None,
    /// This text is no address.
    #[error("expected HOST:PORT or tls://HOST:PORT, not {0:?}")]
    Malformed(String),
}

/// Options for the `named` relays, tried in order, or else for the operator's list.
pub fn choose_relays(file: &FeedFile, named: Option<&[String]>) -> Result<Options, RelaysError> {
    let mut options = Options::new(file);
    if let Some(named) = named {
        options.relays = named.iter().map(|relay| address(relay)).collect::<Result<_, _>>()?;
        (options.choice, options.follow_list) = (Choice::InOrder, false);
    }
    if options.relays.is_empty() { Err(RelaysError::None) } else { Ok(options) }
}

fn address(text: &str) -> Result<Arc<str>, RelaysError> {
    match text.strip_prefix("tls://").unwrap_or(text).rsplit_once(':') {
        Some((host, port))
            if !host.is_empty()
                && !host.contains(|it: char| it.is_whitespace() || "/?#@".contains(it))
                && port.parse::<u16>().is_ok() =>
        {
            Ok(text.into())
        }
        _ => Err(RelaysError::Malformed(text.into())),
    }
}

//! Where a client gets the tokens of a closed feed.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tickproof_core::SecretKey;
use tickproof_delivery::Subscriber;
use tickproof_tokens::{KeyError, key_text, load_key};

use crate::clock;

/// A fetch that takes longer has failed, so that another can be made.
const FETCH_TIME: Duration = Duration::from_secs(20);

type Fetching = BoxFuture<'static, Result<String, String>>;

/// A key, and a way to get tokens that name it. See [`Client::use_tokens`](crate::Client::use_tokens).
///
/// A token is fetched at the start, in the last minute of the one before, and when a relay refuses one. That is at most once in
/// three seconds. If a fetch fails, the last token is kept.
#[derive(Clone)]
pub struct Tokens {
    key: SecretKey,
    fetch: Arc<dyn Fn(String) -> Fetching + Send + Sync>,
}

impl Tokens {
    /// Makes a new key, and calls `fetch` with its public half whenever a token is needed.
    pub fn from_fn<F, E>(fetch: impl Fn(String) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<String, E>> + Send + 'static,
        E: Display,
    {
        let fetch = move |key| fetch(key).map(|token| token.map_err(|error| error.to_string())).boxed();
        Self { key: SecretKey::new(&crate::secret()), fetch: Arc::new(fetch) }
    }

    /// Reads the file `token` whenever one is needed. `key` is the file from `tickproof tokens key`.
    pub fn from_file(token: impl Into<PathBuf>, key: impl AsRef<Path>) -> Result<Self, KeyError> {
        let path: PathBuf = token.into();
        // Its name is left out, since a token may have been given in its place.
        let unreadable = |error| format!("cannot read the token's file: {error}");
        Self::from_fn(move |_| {
            tokio::fs::read_to_string(path.clone()).map(move |read| read.map_err(unreadable))
        })
        .with_key(key)
    }

    /// The same with the key in this file.
    pub fn with_key(self, key: impl AsRef<Path>) -> Result<Self, KeyError> {
        Ok(Self { key: load_key(key.as_ref())?, ..self })
    }
}

/// One client's tokens, and the fetch that is under way.
pub(crate) struct Renewal {
    pub tokens: Tokens,
    fetching: Option<Fetching>,
}

impl Renewal {
    pub fn start(tokens: Tokens, subscriber: &mut Subscriber) -> Self {
        subscriber.hold_key(tokens.key.clone());
        Self { tokens, fetching: None }
    }

    /// Fetches a token if the subscriber wants one, and hands it over once it has come.
    pub fn poll(&mut self, subscriber: &mut Subscriber, context: &mut Context<'_>) {
        if subscriber.poll_token() {
            let fetch =
                tokio::time::timeout(FETCH_TIME, (self.tokens.fetch)(key_text(&self.tokens.key.public())));
            self.fetching =
                Some(fetch.map(|done| done.unwrap_or(Err("none has come in 20 s".into()))).boxed());
        }
        if let Some(Poll::Ready(fetched)) = self.fetching.as_mut().map(|fetch| fetch.poll_unpin(context)) {
            self.fetching = None;
            subscriber.handle_token(fetched.as_deref().map_err(String::as_str), clock::now());
        }
    }
}

//! A closed feed's tokens. Python calls the application's function itself, so that no thread of Rust's waits for the interpreter.

use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use pyo3::prelude::*;
use tickproof_client::{KeyError, Tokens};
use tokio::sync::oneshot;

use crate::errors::{file_error, value_error};

/// The client's wish for a token, until Python has taken it.
pub type Requests = Arc<Mutex<Option<TokenRequest>>>;

#[pyclass(frozen, module = "tickproof._native")]
pub struct TokenRequest {
    /// The public key that the token must name.
    #[pyo3(get)]
    key: String,
    reply: Mutex<Option<oneshot::Sender<Result<String, String>>>>,
}

#[pymethods]
impl TokenRequest {
    /// Gives the token, or why there is none.
    fn answer(&self, text: String, has_failed: bool) {
        if let Some(reply) = self.reply.lock().take() {
            reply.send(if has_failed { Err(text) } else { Ok(text) }).ok();
        }
    }
}

/// Those from a `file`, or else from the function that answers `requests`, if there is one.
pub fn tokens(
    file: Option<PathBuf>,
    requests: Option<Requests>,
    key: Option<PathBuf>,
) -> PyResult<Option<Tokens>> {
    let tokens = match (file, requests, key) {
        (None, None, None) => return Ok(None),
        (Some(file), _, Some(key)) => {
            // Its name is left out, since a token may have been given in its place.
            std::fs::File::open(&file).map_err(|error| file_error("the token's file", error))?;
            Tokens::from_file(file, key)
        }
        (None, Some(requests), Some(key)) => asking(requests).with_key(key),
        (None, Some(requests), None) => Ok(asking(requests)),
        _ => return Err(value_error("give token as a function, or both token and token_key as files")),
    };
    tokens.map(Some).map_err(|error| match error {
        KeyError::Read(error) => file_error("token_key", error),
        error => value_error(error),
    })
}

fn asking(requests: Requests) -> Tokens {
    Tokens::from_fn(move |key| {
        let (reply, answer) = oneshot::channel();
        *requests.lock() = Some(TokenRequest { key, reply: Some(reply).into() });
        async { answer.await.unwrap_or(Err("the function has not returned".into())) }
    })
}

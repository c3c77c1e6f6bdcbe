//! Why a request gets no result.

use std::fmt::Display;

use hyper::StatusCode;

/// A status, and a message for whoever wrote the request.
#[derive(Debug)]
pub(crate) struct Failure(pub StatusCode, pub String);

impl Failure {
    /// The request is wrong, so repeating it cannot help.
    pub fn bad(reason: impl Display) -> Self {
        Self(StatusCode::BAD_REQUEST, reason.to_string())
    }

    /// The same request may succeed later.
    pub fn unavailable(reason: impl Display) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, reason.to_string())
    }
}

//! `tickproof._native`: the Rust client, polled from Python. The public API is in the `tickproof` folder.

mod bell;
mod content;
mod publish;
mod session;
mod submission;
mod window;

use pyo3::create_exception;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

create_exception!(tickproof, QueryError, PyValueError, "A mistake in a query. The message points at it.");

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{
        QueryError,
        content::{Table, Tape},
        publish::{Outbox, PublishError},
        session::Session,
    };
}

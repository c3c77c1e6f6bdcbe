//! The client's errors as Python's.

use std::{fmt, io};

use pyo3::create_exception;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tickproof_client::{CursorError, LoadError};

create_exception!(tickproof, QueryError, PyValueError, "A mistake in a query. The message points at it.");

pub fn value_error(error: impl ToString) -> PyErr {
    PyValueError::new_err(error.to_string())
}

pub fn query_error(error: tickproof_client::QueryError) -> PyErr {
    QueryError::new_err(error.to_string())
}

/// The `OSError` of its kind, with what it is about in front.
pub fn file_error(subject: impl fmt::Display, error: io::Error) -> PyErr {
    io::Error::new(error.kind(), format!("{subject}: {error}")).into()
}

pub fn load_error(error: LoadError) -> PyErr {
    match &error {
        LoadError::Read(_, cause) => io::Error::new(cause.kind(), error.to_string()).into(),
        LoadError::Parse(..) => value_error(error),
    }
}

pub fn cursor_error(subject: impl fmt::Display, error: CursorError) -> PyErr {
    match error {
        CursorError::Query(error) => query_error(error),
        CursorError::Io(error) => file_error(subject, error),
        error => value_error(format!("{subject}: {error}")),
    }
}

//! `tickproof._native`: the Rust client, polled from Python. The public API is in the `tickproof` folder.

mod amend;
mod bell;
mod bookmark;
mod content;
mod errors;
mod floats;
mod fork;
mod offer;
mod publish;
mod recording;
mod session;
mod submission;
mod tokens;
mod witness;

use pyo3::prelude::*;

#[pymodule]
mod _native {
    #[pymodule_export]
    const SYMBOLS: &str = tickproof_core::query::SYMBOLS;

    #[pymodule_export]
    use super::{
        amend::amend,
        content::{Table, Tape},
        errors::QueryError,
        fork::{after_fork, before_fork},
        publish::{Outbox, PublishError},
        recording::{RecordingError, verify},
        session::{Session, query_over},
        tokens::TokenRequest,
        witness::Witness,
    };
}

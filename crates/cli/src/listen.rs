//! The port of a `--listen` flag.

use std::net::TcpListener;

use anyhow::{Context, Result};

pub fn bind(address: &str) -> Result<TcpListener> {
    TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))
}

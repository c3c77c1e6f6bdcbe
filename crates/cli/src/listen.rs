//! The port of a `--listen` flag.

use std::io::ErrorKind;
use std::net::{TcpListener, ToSocketAddrs};

use anyhow::{Context, Result};

/// Refuses what can never be listened on, unlike a name that does not resolve just now.
pub fn parse(address: &str) -> Result<String, &'static str> {
    match address.to_socket_addrs() {
        Err(error) if error.kind() == ErrorKind::InvalidInput => {
            Err("expected an address such as 0.0.0.0:7100")
        }
        _ => Ok(address.into()),
    }
}

pub fn bind(address: &str) -> Result<TcpListener> {
    TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))
}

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

/// Listens on the first of a name's addresses that allows it.
pub fn bind(address: &str) -> Result<TcpListener> {
    let bound = address.to_socket_addrs().and_then(|found| {
        let none = Err(ErrorKind::AddrNotAvailable.into());
        found.fold(none, |bound, next| bound.or_else(|_| tickproof_dial::bind_tcp(next)))
    });
    bound.with_context(|| format!("cannot listen on {address}"))
}

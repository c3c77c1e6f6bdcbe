//! A relay's address, as feed files and people write it.

use std::fmt;

use tickproof_core::secret::hide_address;

/// `host:port`, `tls://host:port`, or a WebSocket's `ws://` or `wss://` URL.
#[derive(Clone, PartialEq, Eq)]
pub struct Address {
    /// A name or an IP address. One of IPv6 is in brackets.
    pub host: String,
    /// Its port.
    pub port: u16,
    /// Whether it is reached by TLS.
    pub tls: bool,
    /// For a WebSocket, the path to ask for.
    pub path: Option<String>,
}

/// This text, which is shown without its secrets, is no address.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected HOST:PORT, tls://HOST:PORT, or a ws:// or wss:// URL, not {0:?}")]
pub struct AddressError(pub String);

impl Address {
    /// Its `host:port`.
    pub fn endpoint(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }

    fn parse(text: &str) -> Option<Self> {
        let (rest, tls, web_port) = match text.split_once("://") {
            None => (text, false, None),
            Some(("tls", rest)) => (rest, true, None),
            Some(("ws", rest)) => (rest, false, Some(80)),
            Some(("wss", rest)) => (rest, true, Some(443)),
            Some(_) => return None,
        };
        let (endpoint, path) = rest.split_at(web_port.and(rest.find(['/', '?'])).unwrap_or(rest.len()));
        let (host, port) = match endpoint.rsplit_once(':').filter(|_| !endpoint.ends_with(']')) {
            Some((host, port)) => (host, port.parse().ok()?),
            None => (endpoint, web_port?),
        };
        let is_plain =
            text.bytes().all(|byte| byte.is_ascii_graphic()) && !host.contains(['/', '?', '#', '@']);
        let path = web_port.map(|_| ["/", path.strip_prefix('/').unwrap_or(path)].concat());
        (is_plain && !host.is_empty()).then(|| Self { host: host.into(), port, tls, path })
    }
}

/// What names the relay at a listed address: its `host:port`, or the whole URL if that has a path or no port. A relay that
/// offers subscribers TLS serves the feed in the clear on the same port.
pub fn endpoint(address: &str) -> &str {
    let Some((_, rest)) = address.split_once("://") else { return address };
    let rest = rest.strip_suffix('/').unwrap_or(rest);
    if rest.parse::<Address>().is_ok() && address.parse::<Address>().is_ok() { rest } else { address }
}

/// The path may hold a token.
impl fmt::Debug for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Address")
            .field("endpoint", &self.endpoint())
            .field("tls", &self.tls)
            .finish_non_exhaustive()
    }
}

impl std::str::FromStr for Address {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        Self::parse(text).ok_or_else(|| AddressError(hide_address(text).into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_form_is_read_and_nothing_else() {
        for (text, endpoint, tls, path) in [
            ("relay.example:7101", "relay.example:7101", false, None),
            ("tls://[::1]:443", "[::1]:443", true, None),
            ("ws://[::1]", "[::1]:80", false, Some("/")),
            ("wss://relay.example?key=a/b", "relay.example:443", true, Some("/?key=a/b")),
            ("wss://relay.example:8443/a:b?c", "relay.example:8443", true, Some("/a:b?c")),
        ] {
            let address: Address = text.parse().unwrap();
            assert_eq!((&*address.endpoint(), address.tls, address.path.as_deref()), (endpoint, tls, path));
        }
        for text in
            ["7101", "host", ":1", "host:65536", "tls://host:1/a", "http://host:1", "a@b:1", "a\r\nb:1"]
        {
            assert!(text.parse::<Address>().is_err(), "{text}");
        }
    }
}

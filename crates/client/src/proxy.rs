//! The HTTP proxy that `HTTPS_PROXY` and `NO_PROXY` name, as curl reads them.

use std::{env, io};

use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use tickproof_dial::Request;
use tickproof_session::Address;

use crate::pipe::Pipe;

/// Which relays are reached through a proxy.
pub(crate) enum Proxies {
    None,
    Some(Box<Matcher>),
    /// Going around it could break the network's rules, or show the queries to others.
    Unreadable,
}

pub(crate) struct Proxy(Intercept);

impl Proxies {
    pub fn from_environment() -> Self {
        let set = |name: &str| env::var(name).ok().filter(|value| !value.is_empty());
        let read = |name: &str| set(name).or_else(|| set(&name.to_uppercase())).unwrap_or_default();
        match read("https_proxy") {
            proxy if proxy.is_empty() => Self::None,
            proxy => {
                let matcher = Matcher::builder()
                    .https(escape_credentials(&proxy))
                    .no(exemptions(&read("no_proxy")))
                    .build_strict();
                matcher.map_or(Self::Unreadable, |matcher| Self::Some(Box::new(matcher)))
            }
        }
    }

    /// The proxy for a relay, if it has one.
    pub fn find(&self, relay: &Address) -> io::Result<Option<Proxy>> {
        let unusable = || io::Error::other("HTTPS_PROXY must be an http:// or https:// URL");
        let matcher = match self {
            Self::None => return Ok(None),
            Self::Some(matcher) => matcher,
            Self::Unreadable => return Err(unusable()),
        };
        let url = format!("https://{}", relay.endpoint()).parse().map_err(io::Error::other)?;
        match matcher.intercept(&url) {
            Some(proxy) if !matches!(proxy.uri().scheme_str(), Some("http" | "https")) => Err(unusable()),
            proxy => Ok(proxy.map(Proxy)),
        }
    }
}

/// curl takes a user's name and password with characters that a URL may not have, such as `\` and `^`.
fn escape_credentials(url: &str) -> String {
    let start = url.find("://").map_or(0, |at| at + 3);
    let end = url.rfind('@').unwrap_or(0).max(start);
    let escape = |byte: u8| match byte.is_ascii_alphanumeric() || b"%:".contains(&byte) {
        true => char::from(byte).to_string(),
        false => format!("%{byte:02X}"),
    };
    [&url[..start], &String::from_iter(url[start..end].bytes().map(escape)), &url[end..]].concat()
}

/// For curl, blanks part names too, and `*` exempts all only if it stands alone.
fn exemptions(list: &str) -> String {
    let names = list.split([',', ' ', '\t']).filter(|name| !name.is_empty() && (*name != "*" || list == "*"));
    Vec::from_iter(names).join(",")
}

impl Proxy {
    pub fn address(&self) -> Address {
        let (url, tls) = (self.0.uri(), self.0.uri().scheme_str() == Some("https"));
        let port = url.port_u16().unwrap_or(if tls { 443 } else { 1080 });
        Address { host: url.host().unwrap_or_default().into(), port, tls, path: None }
    }

    /// Turns a connection to the proxy into one to the relay.
    pub async fn tunnel(&self, pipe: Box<dyn Pipe>, relay: &Address) -> io::Result<Box<dyn Pipe>> {
        let mut request = Request::connect(relay.endpoint()).header("host", relay.endpoint());
        if let Some(credentials) = self.0.basic_auth() {
            request = request.header("proxy-authorization", credentials);
        }
        tickproof_dial::upgrade(pipe, request).await
    }
}

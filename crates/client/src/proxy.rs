//! The HTTP or SOCKS proxy that `HTTPS_PROXY`, `ALL_PROXY` and `NO_PROXY` name, as curl reads them.

use std::net::SocketAddr;
use std::{env, fmt, io};

use fast_socks5::client::{Config, Socks5Stream};
use fast_socks5::util::target_addr::{TargetAddr, ToTargetAddr};
use fast_socks5::{AuthenticationMethod, Socks5Command};
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use tickproof_dial::Request;
use tickproof_session::Address;

use crate::pipe::Pipe;

/// The variables that name a proxy. The first that is set counts, and lower case before upper.
const VARIABLES: [&str; 2] = ["HTTPS_PROXY", "ALL_PROXY"];

/// Stands for a proxy whose URL cannot be read, and is refused for its scheme unless the relay is exempt. Going around it
/// could break the network's rules, or show the queries to others.
const UNREADABLE: &str = "socks4://unreadable.invalid";

/// Which relays are reached through a proxy, and which variable says so.
pub(crate) enum Proxies {
    None,
    Some(Box<Matcher>, &'static str),
}

pub(crate) struct Proxy {
    found: Intercept,
    variable: &'static str,
}

impl Proxies {
    pub fn from_environment() -> Self {
        let set = |name: &str| env::var(name).ok().filter(|value| !value.is_empty());
        let read = |name: &str| set(&name.to_lowercase()).or_else(|| set(name));
        let Some((proxy, variable)) = VARIABLES.into_iter().find_map(|name| Some((read(name)?, name))) else {
            return Self::None;
        };
        let exempt = exemptions(&read("NO_PROXY").unwrap_or_default());
        let through = |proxy: &str| Matcher::builder().https(proxy).no(&exempt);
        let matcher = through(&respell(&proxy))
            .build_strict()
            .unwrap_or_else(|_| through(UNREADABLE).build_strict().expect("it is a URL"));
        Self::Some(Box::new(matcher), variable)
    }

    /// The proxy for a relay, if it has one.
    pub fn find(&self, relay: &Address) -> io::Result<Option<Proxy>> {
        let unusable = |variable: &str| {
            io::Error::other(format!("{variable} must be an http://, https://, socks5:// or socks5h:// URL"))
        };
        let (matcher, variable) = match self {
            Self::None => return Ok(None),
            Self::Some(matcher, variable) => (matcher, *variable),
        };
        let url = format!("https://{}", relay.endpoint()).parse().map_err(io::Error::other)?;
        let Some(found) = matcher.intercept(&url) else { return Ok(None) };
        match found.uri().scheme_str() {
            Some("http" | "https" | "socks5" | "socks5h") => Ok(Some(Proxy { found, variable })),
            _ => Err(unusable(variable)),
        }
    }
}

/// curl takes a scheme in capitals, and a user's name and password with characters that a URL may not have, such as `\` and `^`.
fn respell(url: &str) -> String {
    let start = url.find("://").map_or(0, |at| at + 3);
    let end = url.rfind('@').unwrap_or(0).max(start);
    let escape = |byte: u8| match byte.is_ascii_alphanumeric() || b"%:".contains(&byte) {
        true => char::from(byte).to_string(),
        false => format!("%{byte:02X}"),
    };
    url[..start].to_ascii_lowercase() + &String::from_iter(url[start..end].bytes().map(escape)) + &url[end..]
}

/// For curl, blanks part names too, and `*` exempts all only if it stands alone.
fn exemptions(list: &str) -> String {
    let names = list.split([',', ' ', '\t']).filter(|name| !name.is_empty() && (*name != "*" || list == "*"));
    Vec::from_iter(names).join(",")
}

impl Proxy {
    pub fn address(&self) -> Address {
        let (url, tls) = (self.found.uri(), self.found.uri().scheme_str() == Some("https"));
        let port = url.port_u16().unwrap_or(if tls { 443 } else { 1080 });
        Address { host: url.host().unwrap_or_default().into(), port, tls, path: None }
    }

    /// Turns a connection to the proxy into one to the relay.
    pub async fn tunnel(&self, pipe: Box<dyn Pipe>, relay: &Address) -> io::Result<Box<dyn Pipe>> {
        let target = relay.endpoint();
        match self.found.uri().scheme_str() {
            // The proxy looks the name up.
            Some("socks5h") => {
                self.by_socks(pipe, (relay.host.trim_matches(['[', ']']), relay.port).to_target_addr()?).await
            }
            Some("socks5") => {
                // Which family works from here says nothing of the proxy's network, and nearly every one has IPv4.
                let address =
                    tickproof_dial::resolve(&target).await?.into_iter().min_by_key(SocketAddr::is_ipv6);
                self.by_socks(pipe, TargetAddr::Ip(address.ok_or(io::ErrorKind::NotFound)?)).await
            }
            _ => self.by_http(pipe, target).await,
        }
    }

    async fn by_http(&self, pipe: Box<dyn Pipe>, target: String) -> io::Result<Box<dyn Pipe>> {
        let mut request = Request::connect(&target).header("host", target);
        if let Some(credentials) = self.found.basic_auth() {
            request = request.header("proxy-authorization", credentials);
        }
        Ok(tickproof_dial::upgrade(pipe, request).await?.connection)
    }

    async fn by_socks(&self, pipe: Box<dyn Pipe>, target: TargetAddr) -> io::Result<Box<dyn Pipe>> {
        let login = self.found.raw_auth().map(|(user, password)| AuthenticationMethod::Password {
            username: user.into(),
            password: password.into(),
        });
        let opened = Socks5Stream::use_stream(pipe, login, Config::default()).await;
        let mut stream = opened.map_err(io::Error::other)?;
        stream.request(Socks5Command::TCPConnect, target).await.map_err(io::Error::other)?;
        Ok(stream.get_socket())
    }
}

/// Without its credentials.
impl fmt::Display for Proxy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the proxy {} ({})", self.address().endpoint(), self.variable)
    }
}

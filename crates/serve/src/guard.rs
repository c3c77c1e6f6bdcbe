//! Keeps out the web pages that a user happens to visit.
//!
//! Any page can send requests to loopback or to the firm's network. A browser then names the page as the request's origin,
//! or as its host if the page has pointed its own name here.

use std::net::IpAddr;

use hyper::header::{ACCEPT_LANGUAGE, HOST, HeaderValue, ORIGIN, REFERER, USER_AGENT};
use hyper::http::uri::Authority;
use hyper::{HeaderMap, StatusCode, Uri};

use crate::failure::Failure;

/// Who may ask. By default that is any program that names the server as `localhost` or by an IP address, and no web page.
#[derive(Clone, Debug, Default)]
pub struct Guard {
    /// Further names of the server, from [`parse_host`].
    pub hosts: Vec<String>,
    /// The web pages that may read results, from [`parse_origin`].
    pub origins: Vec<String>,
}

/// Checks a name for [`Guard::hosts`].
pub fn parse_host(text: &str) -> Result<String, &'static str> {
    let host = authority(text).filter(|authority| authority.host() == text);
    host.map(|_| text.into()).ok_or("expected one host name with no port, such as ticks.example.com")
}

/// Checks an origin for [`Guard::origins`], and spells it as browsers do.
pub fn parse_origin(text: &str) -> Result<String, &'static str> {
    let spelt = [("http://", ":80"), ("https://", ":443")].into_iter().find_map(|(scheme, usual_port)| {
        authority(text.strip_prefix(scheme)?)?;
        Some(text.strip_suffix(usual_port).unwrap_or(text).to_ascii_lowercase())
    });
    spelt.ok_or("expected one origin with no path, such as https://desk.example.com or http://localhost:3000")
}

fn authority(text: &str) -> Option<Authority> {
    text.parse().ok().filter(|_| !text.contains(['@', '*', ',']))
}

impl Guard {
    /// Returns the request's origin, if it comes from a page that is allowed.
    pub(crate) fn check(&self, headers: &HeaderMap) -> Result<Option<HeaderValue>, Failure> {
        let refuse = |reason: &str| Err(Failure(StatusCode::FORBIDDEN, reason.into()));
        let host = headers.get(HOST).and_then(|host| authority(host.to_str().ok()?));
        let Some(host) = host.filter(|host| self.is_own(host.host())) else {
            return refuse("this server does not answer to that host name; see --allow-host");
        };
        match headers.get(ORIGIN) {
            Some(origin) if self.origins.iter().any(|allowed| origin == allowed) => Ok(Some(origin.clone())),
            None if !may_be_foreign_page(headers, &host) => Ok(None),
            _ => refuse("this server does not answer that web page; see --allow-origin"),
        }
    }

    /// No page can point an IP address or `localhost` elsewhere. Any port will do, since a tunnel may have changed it.
    fn is_own(&self, host: &str) -> bool {
        let mut names = self.hosts.iter().map(String::as_str).chain(["localhost"]);
        host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || names.any(|name| name.eq_ignore_ascii_case(host))
    }
}

/// For a request that names no origin, as when a page asks for an image or a script.
fn may_be_foreign_page(headers: &HeaderMap, host: &Authority) -> bool {
    if let Some(site) = headers.get("sec-fetch-site") {
        return site != "none" && site != "same-origin";
    }
    // Browsers tell that only to loopback and by TLS. A page can hide its address too, but not that a browser asks.
    let is_browser = headers.contains_key(ACCEPT_LANGUAGE)
        && headers.get(USER_AGENT).is_some_and(|agent| agent.as_bytes().starts_with(b"Mozilla/5"));
    let page = headers.get(REFERER).and_then(|page| Uri::try_from(page.as_bytes()).ok());
    is_browser && page.is_none_or(|page| page.host() != Some(host.host()))
}

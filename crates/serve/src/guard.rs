//! Keeps out the web pages that a user happens to visit.
//!
//! Any page can send requests to loopback or to the firm's network. A browser then names the page as the request's origin,
//! or as its host if the page has pointed its own name here.

use std::net::IpAddr;

use hyper::header::{HOST, HeaderValue, ORIGIN};
use hyper::http::uri::Authority;
use hyper::{HeaderMap, StatusCode};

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
        if !host.is_some_and(|host| self.is_own(host.host())) {
            return refuse("this server does not answer to that host name; see --allow-host");
        }
        // A page names no origin when it asks as for an image or a script.
        let is_from_page =
            headers.get("sec-fetch-site").is_some_and(|site| site != "none" && site != "same-origin");
        match headers.get(ORIGIN) {
            Some(origin) if self.origins.iter().any(|allowed| origin == allowed) => Ok(Some(origin.clone())),
            None if !is_from_page => Ok(None),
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

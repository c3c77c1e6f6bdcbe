//! A stand-in exchange, bare relays, and a proxy that misbehaves.

mod exchange;
mod power;
mod proxy;
mod relay;

use std::net::TcpListener;
use std::time::{Duration, Instant};

pub use exchange::{Exchange, MEMBERS_SECRET, Market, signer};
pub use power::Synced;
pub use proxy::{Fault, Proxy};
pub use relay::Relay;
use tickproof_ops::Registry;

/// A listener on a loopback port that is free for UDP too, and its address.
pub fn listener() -> (TcpListener, String) {
    let mut listeners = std::iter::repeat_with(|| TcpListener::bind("127.0.0.1:0").unwrap());
    let listener = listeners.find(|it| std::net::UdpSocket::bind(it.local_addr().unwrap()).is_ok()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

/// Waits for something that must happen, however slow the machine.
#[track_caller]
pub fn eventually(what: &str, mut done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !done() {
        assert!(Instant::now() < deadline, "it never happened that {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// The metric `feed_{name}`.
fn metric(registry: &Registry, name: &str) -> f64 {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, registry).unwrap();
    let value = text.lines().find_map(|line| {
        let rest = line.strip_prefix("feed_")?.strip_prefix(name)?;
        rest.strip_prefix("_total ").or(rest.strip_prefix(' '))
    });
    value.unwrap_or_else(|| panic!("no metric {name}")).parse().unwrap()
}

//! An exchange and its listed relays.

use std::net::TcpListener;

use tempfile::TempDir;
use tickproof_feed::Limits;
use tickproof_forest::Retention;

use super::{Exchange, Fault, Market, Proxy, Relay, listener};

pub struct Network {
    pub exchange: Exchange,
    relay_limits: Limits,
    retention: Retention,
    places: Vec<Place>,
}

#[derive(Default)]
struct Place {
    /// Until the relay starts, its listed port takes connections and says nothing.
    listener: Option<TcpListener>,
    proxy: Option<Proxy>,
    relay: Option<Relay>,
}

impl Network {
    /// A running exchange that lists `relays` relays, with `limits` for it and for them. None is started.
    pub fn new(nodes: usize, relays: usize, limits: [Limits; 2], market: Market) -> Self {
        let (listeners, addresses): (Vec<_>, _) = (0..relays).map(|_| listener()).unzip();
        let exchange = Exchange::new(nodes, limits[0], market, addresses);
        exchange.run(true);
        let places =
            listeners.into_iter().map(|listener| Place { listener: Some(listener), ..Place::default() });
        Self { exchange, relay_limits: limits[1], retention: market.retention, places: places.collect() }
    }

    /// Has relays that start from now on reach the exchange through proxies.
    pub fn front_exchange(&mut self, fault: Fault) -> Vec<Proxy> {
        let front = |node: &mut String| {
            let proxy = Proxy::new(node, fault);
            node.clone_from(&proxy.address);
            proxy
        };
        self.exchange.file.upstreams.iter_mut().map(front).collect()
    }

    /// Starts a relay. With a `fault`, a proxy takes its listed port.
    pub fn start(&mut self, index: usize, fault: Option<Fault>) {
        let place = &mut self.places[index];
        let mut own = place.listener.take().unwrap();
        let port = own.local_addr().unwrap().port();
        if let Some(fault) = fault {
            let (hidden, address) = listener();
            place.proxy = Some(Proxy::on(std::mem::replace(&mut own, hidden), &address, fault));
        }
        place.relay = Some(Relay::start(&self.exchange.file, own, TempDir::new().unwrap(), |config| {
            (config.port, config.limits, config.retention) = (port, self.relay_limits, self.retention);
        }));
    }

    pub fn kill(&mut self, index: usize) {
        self.places[index] = Place::default();
    }

    pub fn relay(&self, index: usize) -> &Relay {
        self.places[index].relay.as_ref().unwrap()
    }

    pub fn proxy(&self, index: usize) -> &Proxy {
        self.places[index].proxy.as_ref().unwrap()
    }

    /// Those that run.
    pub fn relays(&self) -> impl Iterator<Item = &Relay> {
        self.places.iter().filter_map(|place| place.relay.as_ref())
    }

    /// Which relays are this many hops from the exchange.
    pub fn at_depth(&self, depth: u8) -> Vec<usize> {
        let is_there =
            |place: &Place| place.relay.as_ref().is_some_and(|relay| relay.metric("depth") == depth.into());
        (0..self.places.len()).filter(|index| is_there(&self.places[*index])).collect()
    }
}

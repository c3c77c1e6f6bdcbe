//! Connects to a relay: by TCP, perhaps through a proxy, perhaps under TLS, perhaps as a WebSocket.

use std::collections::HashSet;
use std::io;
use std::pin::Pin;
use std::sync::Arc;

use tickproof_dial::Declined;
use tickproof_session::{Address, front_refusal};

use crate::pipe::Pipe;
use crate::proxy::{Proxies, Proxy};
use crate::tls::{Tls, TrustError};
use crate::websocket::WebSocket;

pub(crate) type Dialing = Pin<Box<dyn Future<Output = io::Result<Box<dyn Pipe>>> + Send>>;

#[derive(Clone)]
pub(crate) struct Dialer {
    tls: Tls,
    proxies: Arc<Proxies>,
    /// Relays at whose addresses a web server has answered.
    fronted: HashSet<Arc<str>>,
}

impl Dialer {
    pub fn new(proxies: Proxies) -> Self {
        Self { tls: Tls::default(), proxies: Arc::new(proxies), fronted: HashSet::new() }
    }

    pub fn trust(&mut self, pem: &[u8]) -> Result<(), TrustError> {
        self.tls = Tls::trusting(pem)?;
        Ok(())
    }

    /// Whether datagrams may go to a relay. They would pass its proxy by.
    pub fn is_direct(&self, relay: &str) -> bool {
        matches!(*self.proxies, Proxies::None)
            || relay.parse().is_ok_and(|relay| matches!(self.proxies.find(&relay), Ok(None)))
    }

    /// Has a relay dialled as a WebSocket from now on, and returns whether that is a change.
    pub fn note_web_server(&mut self, relay: &Arc<str>) -> bool {
        !relay.starts_with("ws://") && !relay.starts_with("wss://") && self.fronted.insert(relay.clone())
    }

    pub fn dial(&self, relay: &str) -> Dialing {
        let (tls, is_fronted) = (self.tls.clone(), self.fronted.contains(relay));
        let route = relay.parse().map_err(io::Error::other).and_then(|to| Ok((self.proxies.find(&to)?, to)));
        Box::pin(async move {
            let (proxy, relay): (_, Address) = route?;
            let pipe = match proxy {
                Some(proxy) => tunnel(&proxy, &relay, &tls)
                    .await
                    .map_err(|error| io::Error::other(format!("{proxy}: {error}")))?,
                None => connect(&relay).await?,
            };
            let pipe = tls.wrap(pipe, &relay).await?;
            match relay.path.as_deref().or(is_fronted.then_some("/")) {
                Some(path) => Ok(Box::new(WebSocket::open(pipe, &relay, path).await?) as Box<dyn Pipe>),
                None => Ok(pipe),
            }
        })
    }
}

/// The frame of a refusal, if that is why a relay's web server has failed a [`Dialing`].
pub(crate) fn refusal_in(error: &io::Error) -> Option<Vec<u8>> {
    front_refusal(error.get_ref()?.downcast_ref::<Declined>()?.0)
}

async fn tunnel(proxy: &Proxy, relay: &Address, tls: &Tls) -> io::Result<Box<dyn Pipe>> {
    let pipe = tls.wrap(connect(&proxy.address()).await?, &proxy.address()).await?;
    proxy.tunnel(pipe, relay).await
}

async fn connect(peer: &Address) -> io::Result<Box<dyn Pipe>> {
    let stream = tickproof_dial::connect(&peer.endpoint()).await?;
    // Nothing unsent matters once a link is dropped, and the kernel would go on repeating it into a full network.
    stream.set_zero_linger()?;
    Ok(Box::new(stream))
}

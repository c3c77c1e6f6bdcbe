//! Relays that lie: the honest relay's own code, with a liar in each thread's source of evidence.

mod orders;

use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
pub use orders::told;
pub use tickproof_liar::Mode;
use tickproof_liar::Orders;
use tickproof_relay::{Config, Relay};
use tokio::task::JoinSet;

/// How often the file of orders is read.
const ORDERS_EVERY: Duration = Duration::from_millis(50);

/// A running liar. Dropping it stops it.
pub struct Liar {
    relay: Relay,
    _obeying: JoinSet<()>,
}

impl Liar {
    /// Starts a relay that takes its orders from `file`, which holds a mode's name or `honest`, and that reports for
    /// [`told`]. Needs a Tokio runtime.
    pub fn start(mut config: Config, listener: TcpListener, file: PathBuf) -> Result<Self> {
        let (orders, mut obeying) = (Arc::new(Orders::default()), JoinSet::new());
        orders.set(orders::read_orders(&file)?);
        obeying.spawn(obey(orders.clone(), file));
        let first = parking_lot::Mutex::new(tickproof_liar::Liar::new(orders, rand::random()));
        config.tamper = Some(Arc::new(move || Box::new(first.lock().colleague(rand::random()))));
        Ok(Self { relay: Relay::start(config, listener)?, _obeying: obeying })
    }

    /// The relay that it is.
    pub fn relay(&self) -> &Relay {
        &self.relay
    }
}

async fn obey(orders: Arc<Orders>, file: PathBuf) {
    let mut reported = None;
    loop {
        // A file that is being rewritten leaves the orders as they were.
        if let Ok(mode) = orders::read_orders(&file) {
            orders.set(mode);
        }
        let told = orders.told();
        if reported != Some(told) && orders::report(&file, told).is_ok() {
            reported = Some(told);
        }
        tokio::time::sleep(ORDERS_EVERY).await;
    }
}

//! Shows the exchange what a stream that is behind could send to another member than the leader.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::link::connect_tcp;
use crate::protocol::{Greeting, Open, PADDING_BYTES, Trial};
use crate::tls::Caller;

/// The pause before calling a member again that has hung up.
const REDIAL: Duration = Duration::from_secs(1);

/// Sends padding to one member until it is dropped.
pub(crate) struct Padder {
    pub(crate) address: String,
    pub(crate) bytes_per_s: Arc<AtomicU64>,
    _task: JoinSet<()>,
}

impl Padder {
    pub(crate) fn start(caller: Caller, open: Open, trial: &Trial) -> Self {
        let bytes_per_s = Arc::new(AtomicU64::new(trial.bytes_per_s));
        let (address, rate, mut task) = (trial.address.clone(), bytes_per_s.clone(), JoinSet::new());
        let greeting = Greeting { is_trial: true, ..Greeting::new(open) };
        task.spawn(async move {
            loop {
                let Err(cause) = pad(&caller, &greeting, &address, &rate).await;
                tracing::debug!(%cause, "a member took no part in a trial of its line");
                sleep(REDIAL).await;
            }
        });
        Self { address: trial.address.clone(), bytes_per_s, _task: task }
    }
}

async fn pad(
    caller: &Caller,
    greeting: &Greeting,
    address: &str,
    bytes_per_s: &AtomicU64,
) -> io::Result<Infallible> {
    let mut link = caller.call(connect_tcp(address).await?, None).await?;
    link.outgoing.send(greeting).await?;
    let mut due = Instant::now();
    loop {
        link.outgoing.send(&Bytes::from_static(&[0; PADDING_BYTES])).await?;
        due +=
            Duration::from_secs_f64(PADDING_BYTES as f64 / bytes_per_s.load(Ordering::Relaxed).max(1) as f64);
        sleep_until(due).await;
    }
}

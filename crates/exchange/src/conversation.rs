//! What every kind of request from a publisher shares.

use std::io;
use std::time::Duration;

use tickproof_core::Epoch;
use tickproof_publisher::link::Outgoing;
use tickproof_publisher::protocol::{Refusal, Reply};
use tokio::time::timeout;

use crate::custody;
use crate::shared::Shared;

/// How often a publisher that waits is told why. It hangs up after four times as long, and thousands may wait.
pub(crate) const TELL_EVERY: Duration = Duration::from_millis(500);

/// Why a connection ends.
pub(crate) enum End {
    /// The publisher should try again, wherever the leader is.
    Dropped,
    /// Trying again will not help.
    Refused(String),
    /// The same, for a reason that the publisher's program acts on.
    RefusedAs(Refusal),
}

impl From<Refusal> for End {
    fn from(refusal: Refusal) -> Self {
        Self::RefusedAs(refusal)
    }
}

impl From<io::Error> for End {
    fn from(error: io::Error) -> Self {
        let is_unreadable = error.get_ref().is_some_and(|cause| cause.is::<postcard::Error>());
        if is_unreadable { Refusal::unreadable().into() } else { Self::Dropped }
    }
}

/// Keeps a publisher from hanging up while it waits, for this reason.
pub(crate) async fn keep_told<T>(
    outgoing: &mut Outgoing,
    reason: &str,
    work: impl Future<Output = T>,
) -> io::Result<T> {
    let mut work = std::pin::pin!(work);
    loop {
        if let Ok(done) = timeout(TELL_EVERY, &mut work).await {
            return Ok(done);
        }
        outgoing.send(&Reply::Waiting { reason: reason.into(), members: Vec::new() }).await?;
    }
}

/// Waits until what these epochs hold may be acknowledged.
pub(crate) async fn until_safe(shared: &Shared, outgoing: &mut Outgoing, epochs: Vec<u64>) -> io::Result<()> {
    let all = async {
        for epoch in epochs {
            shared.recovery.custody.until_safe(Epoch(epoch)).await;
        }
    };
    keep_told(outgoing, &custody::reason(&shared.recovery), all).await
}

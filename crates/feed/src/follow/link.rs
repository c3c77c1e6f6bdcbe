//! One connection to a source: it moves frames, and decides nothing.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::BufReader;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::timeout;

use super::driver::Input;
use crate::pace::Pace;
use crate::wire::{self, Hello, Reply, Request};

/// Requests waiting for the socket. A source that takes none is soon left, so more are dropped.
const MAX_QUEUED_REQUESTS: usize = 128;
/// Frames read from one source, so that a flood of genuine ones cannot take the thread.
const MAX_FRAMES_PER_S: u64 = 4000;
/// An epoch counts once more for each so many bytes, which allows 256 MiB a second.
const EPOCH_BYTES: usize = 64 << 10;
/// The same for any other frame, which is decoded piece by piece whether or not it is needed.
const NOTICE_BYTES: usize = 1 << 10;
/// An idle link says that it is alive this often.
const PING_EVERY: Duration = Duration::from_secs(1);

/// Names a link. Never reused.
pub(super) type LinkId = u64;

/// Dropping it closes the connection.
pub(super) struct Link {
    requests: mpsc::Sender<Request>,
    task: AbortHandle,
}

impl Link {
    pub fn open(id: LinkId, address: Arc<str>, hello: Hello, inputs: mpsc::Sender<Input>) -> Self {
        let (requests, queued) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let task = tokio::spawn(async move {
            if let Err(error) = carry(id, &address, hello, queued, &inputs).await {
                let _ = inputs.send(Input::Closed(id, error)).await;
            }
        });
        Self { requests, task: task.abort_handle() }
    }

    pub fn send(&self, request: Request) {
        let _ = self.requests.try_send(request);
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn carry(
    id: LinkId,
    address: &str,
    hello: Hello,
    mut queued: mpsc::Receiver<Request>,
    inputs: &mpsc::Sender<Input>,
) -> io::Result<()> {
    let (reader, mut writer) = wire::connect(address, hello).await?.into_split();
    let read = async {
        let mut reader = BufReader::new(reader);
        let pace = Pace::new(MAX_FRAMES_PER_S);
        loop {
            let frame = wire::read_frame(&mut reader, wire::MAX_LINK_BYTES).await?;
            pace.pass(1 + frame.len() / if Reply::is_epoch(&frame) { EPOCH_BYTES } else { NOTICE_BYTES })
                .await;
            if inputs.send(Input::Frame(id, frame)).await.is_err() {
                return Ok(());
            }
        }
    };
    let write = async {
        while let Some(request) = timeout(PING_EVERY, queued.recv()).await.unwrap_or(Some(Request::Ping)) {
            wire::write_frame(&mut writer, &request.frame()).await?;
        }
        Ok(())
    };
    tokio::select! {
        biased;
        ended = read => ended,
        ended = write => ended,
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::{Digest, RelayList};
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;
    use tokio::time::Instant;

    use super::*;

    /// How many a second get through, of a frame that a source sends without end.
    async fn flood(frame: bytes::Bytes) -> f64 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, started) = (listener.local_addr().unwrap().to_string(), Instant::now());
        let (hello, (inputs, mut inbox)) =
            (Hello { feed: Digest::default(), node: 1, port: 0, link: true }, mpsc::channel(16));
        let _link = Link::open(1, address.into(), hello, inputs);
        let mut socket = listener.accept().await.unwrap().0;
        tokio::spawn(async move { while socket.write_all(&frame).await.is_ok() {} });
        let mut frames = 0.0;
        while started.elapsed() < Duration::from_secs(1) {
            assert!(matches!(inbox.recv().await, Some(Input::Frame(..))));
            frames += 1.0;
        }
        frames / started.elapsed().as_secs_f64()
    }

    #[tokio::test]
    async fn a_flood_is_read_slowly_and_the_more_so_the_more_there_is_to_decode() {
        // A quarter of a second's may come at once.
        assert!(flood(Reply::Ping.frame()).await < 1.3 * MAX_FRAMES_PER_S as f64);
        let list =
            RelayList { serial: 1, relays: vec!["relay.example:7100".into(); 1000], signature: [0; 64] };
        let lists = flood(Reply::Relays(list).frame()).await;
        assert!(lists < 300.0, "{lists}");
    }
}

//! Answers calls for files, checkpoints and reports, away from the live feed.

use std::io;
use std::time::Duration;

use tickproof_core::Epoch;
use tickproof_core::codec::Encoded;
use tickproof_forest::{FileId, PAGE_EPOCHS, Unavailable};
use tokio::io::AsyncRead;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::Shared;
use super::gate::Pass;
use crate::wire::{self, Lack, Reply, Request, invalid};

/// How long a call for a file waits for its turn. After that another source is the better bet.
const MAX_QUEUE_TIME: Duration = Duration::from_millis(500);

pub(super) async fn serve(
    shared: &Shared,
    pass: &Pass,
    mut reader: impl AsyncRead + Unpin,
    mut socket: OwnedWriteHalf,
) -> io::Result<()> {
    loop {
        let frame = wire::read_frame(&mut reader, wire::MAX_REQUEST_BYTES).await?;
        pass.allowance.request(frame.len()).await;
        // Held until the file is written, since it is in memory for that long.
        let mut _transfer = None;
        let reply = match Request::decode(&frame).map_err(invalid)? {
            Request::File(id) => {
                _transfer = timeout(MAX_QUEUE_TIME, pass.allowance.files.transfers.acquire()).await.ok();
                if _transfer.is_some() { file(shared, pass, id).await? } else { Reply::Lacking(Lack::Busy) }
            }
            Request::Checkpoint => checkpoint(shared, pass).await,
            Request::Want { from, .. } => open_page_epoch(shared, pass, from).await,
            Request::Relays(list) => {
                shared.offer_relays(list).map_err(invalid)?;
                report(shared, pass).await
            }
            Request::Report => report(shared, pass).await,
            _ => return Err(invalid("a request that only a link carries")),
        };
        let frame = reply.frame();
        drop(reply);
        wire::write_frame(&mut socket, &frame).await?;
    }
}

async fn file(shared: &Shared, pass: &Pass, id: FileId) -> io::Result<Reply> {
    let Some(view) = shared.view() else { return Ok(Reply::Lacking(Lack::Missing)) };
    Ok(match spawn_blocking(move || view.archive().export(id)).await? {
        Ok(bytes) => {
            pass.allowance.files.bytes.pass(bytes.len()).await;
            shared.meters.history_bytes.add(bytes.len());
            Reply::Data(bytes.into())
        }
        Err(unavailable) => Reply::Lacking(lack(unavailable)),
    })
}

async fn checkpoint(shared: &Shared, pass: &Pass) -> Reply {
    // Those who wait hold no copy.
    pass.allowance.pulls.pass(0).await;
    let Some(checkpoint) = shared.view().and_then(|view| view.checkpoint()) else {
        return Reply::Lacking(Lack::Missing);
    };
    let bytes = checkpoint.to_bytes();
    pass.allowance.pulls.pass(bytes.len()).await;
    shared.meters.pulled_bytes.add(bytes.len());
    Reply::Data(bytes.into())
}

/// An epoch after the newest checkpoint, which no file holds yet.
async fn open_page_epoch(shared: &Shared, pass: &Pass, epoch: Epoch) -> Reply {
    pass.allowance.pulls.pass(0).await;
    let view = shared
        .view()
        .filter(|view| epoch < view.end() && epoch.0 / PAGE_EPOCHS == view.end().0 / PAGE_EPOCHS);
    let Some(signed) = view.and_then(|view| view.epoch(epoch).ok()) else {
        return Reply::Lacking(Lack::Missing);
    };
    let bytes = signed.to_bytes();
    pass.allowance.pulls.pass(bytes.len()).await;
    Reply::Data(bytes.into())
}

async fn report(shared: &Shared, pass: &Pass) -> Reply {
    let report = shared.report();
    pass.allowance.request(report.to_bytes().len()).await;
    Reply::Report(Box::new(report))
}

pub(super) fn lack(unavailable: Unavailable) -> Lack {
    match unavailable {
        Unavailable::Expired => Lack::Expired,
        Unavailable::Missing(_) => Lack::Missing,
    }
}

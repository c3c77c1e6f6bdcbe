//! A relay that takes all that it may from your own test feed, to measure what that does to the others.
//!
//! `rival FEED.toml [CREDENTIALS.toml]`. From every upstream it follows the feed, claims to lose a quarter of it,
//! asks for each epoch again and again, and calls for history without pause, reading some answers and not others.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use tickproof_core::{Epoch, FeedFile};
use tickproof_feed::Credentials;
use tickproof_feed::wire::{self, Channel, Receipt, Reply, Request};
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS};
use tokio::net::UdpSocket;

type Outcome = Result<(), Box<dyn Error + Send + Sync>>;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Outcome {
    let mut args = std::env::args().skip(1);
    let file: FeedFile = std::fs::read_to_string(args.next().ok_or("name a feed file")?)?.parse()?;
    let credentials = args.next().map(|path| Credentials::load(path.as_ref(), &file.feed)).transpose()?;
    let rival = Arc::new((file, credentials));
    for (upstream, task) in
        (0..rival.0.upstreams.len()).flat_map(|upstream| (0..4).map(move |task| (upstream, task)))
    {
        let rival = rival.clone();
        tokio::spawn(async move {
            let (file, address, credentials) = (&rival.0, &rival.0.upstreams[upstream], rival.1.as_ref());
            loop {
                let _ = if task == 0 {
                    follow(file, address, credentials).await
                } else {
                    call(file, address, credentials, task > 1).await
                };
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        });
    }
    std::future::pending().await
}

async fn follow(file: &FeedFile, address: &str, credentials: Option<&Credentials>) -> Outcome {
    let mut socket = wire::connect(address, (file.feed.id, 0), true, credentials).await?;
    let Reply::Welcome(welcome) = wire::read_reply(&mut socket, usize::MAX).await? else { return Ok(()) };
    let (udp, mut channel) = (UdpSocket::bind("0.0.0.0:0").await?, Channel::new(welcome.key));
    udp.connect((socket.peer_addr()?.ip(), welcome.port)).await?;
    let mut beats = (0..PAGE_EPOCHS).cycle();
    for turn in 1.. {
        let request = match wire::read_reply(&mut socket, usize::MAX).await? {
            // One that has fallen too far behind is sent nothing, so it keeps starting anew.
            Reply::Beat(beat) if beats.next() == Some(0) => {
                Request::Follow(beat.newest.map_or(Epoch(0), |newest| newest.epoch())..Epoch::MAX)
            }
            Reply::Sent(epoch) => Request::Repair(epoch, u32::MAX),
            _ => Request::Receipt(Receipt { received: 75 * turn, through: 100 * turn }),
        };
        let _ = udp.send(&channel.send(&request.frame(), false).unwrap_or_default()).await;
        wire::write_frame(&mut socket, &request.frame()).await?;
    }
    Ok(())
}

async fn call(file: &FeedFile, address: &str, credentials: Option<&Credentials>, reads: bool) -> Outcome {
    let newest = tickproof_feed::inspect(&file.feed, address).await?.newest.ok_or("no epoch")?.1.head.epoch.0;
    let mut socket = wire::connect(address, (file.feed.id, 0), false, credentials).await?;
    let request = if reads {
        Request::File(FileId { kind: Kind::Trades, page: (newest / PAGE_EPOCHS).saturating_sub(3) })
    } else {
        Request::Epochs(Epoch(newest.saturating_sub(200))..Epoch(newest))
    };
    loop {
        wire::write_frame(&mut socket, &request.frame()).await?;
        if reads {
            drop(wire::read_frame(&mut socket, usize::MAX).await?)
        } else {
            tokio::time::sleep(wire::SILENCE).await
        }
    }
}

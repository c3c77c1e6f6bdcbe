//! Rivals that keep calling for history leave half of it to a site that needs it.

use std::fs;
use std::net::TcpListener;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tempfile::TempDir;
use tickproof_core::Epoch;
use tickproof_feed::wire::{self, Reply, Request};
use tickproof_feed::{Holder, Limits};
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS};
use tokio::time::timeout;

use crate::rig::{Exchange, Market, Relay, eventually};

#[tokio::test]
#[ignore = "long"]
async fn a_site_that_has_had_no_history_goes_before_rivals_that_have_had_much() {
    const FILES: usize = 3;
    let names = Vec::from_iter((0..9).map(|site| format!("site-{site}:1")));
    let exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, names.clone());
    // Callers come from 127.0.0.1, and so count as another machine's.
    let port = TcpListener::bind("127.0.0.2:0").unwrap();
    let own = exchange.credentials(&port.local_addr().unwrap().to_string(), Holder::Operator, 1);
    let upstream = Relay::start(&exchange.file, port, TempDir::new().unwrap(), |it| {
        // Only a full line has a queue that lasts. A file takes 400 ms on this one, which outlasts a stall of the test.
        (it.credentials, it.limits.bytes_per_s) = (Some(own), Some(50_000));
    });
    exchange.run(true);
    upstream.passes(&exchange, 1);
    exchange.advance(PAGE_EPOCHS);
    upstream.passes(&exchange, 1);

    let served = Arc::new(AtomicUsize::new(0));
    let fetch = |name: &str, files: usize| {
        let (credentials, served) = (exchange.credentials(name, Holder::Company, 1), served.clone());
        let (address, feed) = (upstream.address.clone(), exchange.file.feed.id);
        async move {
            let mut socket = wire::connect(&address, (feed, 1), false, Some(&credentials)).await.unwrap();
            let before = served.load(Relaxed);
            for _ in 0..files {
                let call = Request::File(FileId { kind: Kind::Trades, page: 0 }).frame();
                wire::write_frame(&mut socket, &call).await.unwrap();
                // A round of them all outlasts a reply's time limit.
                socket.peek(&mut [0]).await.unwrap();
                let reply = wire::read_reply(&mut socket, usize::MAX).await.unwrap();
                served.fetch_add(matches!(reply, Reply::Data(_)).into(), Relaxed);
            }
            served.load(Relaxed) - before
        }
    };
    names[1..].iter().for_each(|rival| _ = tokio::spawn(fetch(rival, usize::MAX)));
    while served.load(Relaxed) < (names.len() - 1) * FILES {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let turns = fetch(&names[0], FILES).await;
    assert!(turns <= 2 * FILES, "rivals have held up its history: {FILES} files took {turns} turns");
}

/// A large checkpoint keeps its queue shut for longer than its caller can wait for the epochs after it.
#[tokio::test]
async fn checkpoints_and_epochs_do_not_wait_in_one_queue() {
    let exchange = Exchange::new(1, Limits::EXCHANGE, Market::SMALL, Vec::new());
    let port = TcpListener::bind("127.0.0.2:0").unwrap();
    let upstream = Relay::start(&exchange.file, port, TempDir::new().unwrap(), |_| {});
    exchange.advance(4 * PAGE_EPOCHS);
    upstream.passes(&exchange, 0);
    let (id, archive) = (FileId { kind: Kind::Trades, page: 0 }, upstream.view().archive().clone());
    eventually("it has the file", || archive.place(id).is_some());
    // A page leaves memory only at the end of a later page, once its file has been written.
    exchange.advance(2 * PAGE_EPOCHS);
    upstream.passes(&exchange, 0);
    // Later pages share that file, and whoever wrote one would open the pipe below.
    eventually("it has written all", || archive.place(FileId { page: 5, ..id }).is_some());
    // Nobody can open a pipe until it has a writer, so the call for an epoch in it keeps its turn.
    let (pack, _) = archive.place(id).unwrap();
    let [aside, pipe] = ["aside", "pipe"].map(|extension| pack.with_extension(extension));
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    // The relay must never find the file missing.
    fs::hard_link(&pack, &aside).and_then(|()| fs::rename(&pipe, &pack)).unwrap();
    let call = async |request: Request| {
        let feed = (exchange.file.feed.id, 1);
        let mut socket = wire::connect(&upstream.address, feed, false, None).await.unwrap();
        wire::write_frame(&mut socket, &request.frame()).await.unwrap();
        socket
    };
    let stuck = call(Request::Epochs(Epoch(0)..Epoch(1))).await;
    let is_stuck = timeout(Duration::from_secs(1), stuck.peek(&mut [0])).await.is_err();
    let reply = wire::read_reply(&mut call(Request::Checkpoint).await, usize::MAX).await;
    let _pipe = fs::File::options().read(true).write(true).open(&pack).unwrap();
    fs::rename(&aside, &pack).unwrap();
    assert!(is_stuck, "the epoch was in memory");
    assert!(matches!(reply, Ok(Reply::Data(_))), "{reply:?}");
}

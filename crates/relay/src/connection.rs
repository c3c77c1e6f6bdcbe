//! The task that serves one connection.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tickproof_core::proof::plan::Plan;
use tickproof_core::wire::{self, MAX_REQUEST_BYTES, Refusal, Reply, Request};
use tickproof_core::{Cursor, Delegation, Epoch, Feed, Query};
use tickproof_feed::{Follower, Proofs};
use tickproof_forest::{Prover, Stream, Unavailable, View};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Notify, mpsc};

use crate::hub::Hub;

/// How long a new connection may say nothing.
const SILENCE: Duration = Duration::from_secs(5);
/// Queries on one connection.
const MAX_QUERIES: usize = 1024;
/// Proving stops here until the bytes are written, so a slow reader costs a cursor and no queue.
const MAX_WRITE_BYTES: usize = 256 * 1024;

thread_local! {
    static PROVER: RefCell<Prover> = RefCell::default();
}

pub(crate) struct Connection {
    feed: Feed,
    hub: Arc<Hub>,
    follower: Arc<Follower>,
    queries: Vec<(u32, Stream)>,
    out: Vec<u8>,
    delegation: Option<Delegation>,
    /// The serial of the newest relay list that the subscriber has, if it asked for newer ones.
    relays: Option<u64>,
    told_stalled: bool,
}

impl Connection {
    pub fn new(feed: Feed, hub: Arc<Hub>, follower: Arc<Follower>) -> Self {
        let (queries, out) = Default::default();
        Self { feed, hub, follower, queries, out, delegation: None, relays: None, told_stalled: false }
    }

    /// Serves a subscriber until it leaves, or hands a downstream relay to the feed.
    pub async fn run(mut self, mut socket: TcpStream, admitted: bool) -> Result<()> {
        socket.set_nodelay(true)?;
        let mut preamble = [0; 4];
        tokio::time::timeout(SILENCE, socket.read_exact(&mut preamble)).await??;
        if preamble == tickproof_feed::PREAMBLE {
            self.follower.adopt(socket.into_std()?, Vec::new());
            return Ok(());
        }
        let (refusal, error) = match preamble {
            wire::PREAMBLE if admitted => match self.serve(&mut socket).await {
                Ok(()) => return Ok(()),
                Err(error) => (Refusal::Invalid, error.to_string()),
            },
            wire::PREAMBLE => (Refusal::Busy, "this relay is full".to_owned()),
            _ => bail!("unknown protocol"),
        };
        Reply::Refused { id: None, refusal, reason: &error }.encode(&mut self.out);
        Ok(socket.write_all(&self.out).await?)
    }

    async fn serve(&mut self, socket: &mut TcpStream) -> Result<()> {
        let (due, mut wake) = (Arc::new(Notify::new()), None::<Epoch>);
        let (time_sender, mut times) = mpsc::channel(1);
        let mut input = Vec::with_capacity(256);
        loop {
            tokio::select! {
                read = socket.read_buf(&mut input) => {
                    if read? == 0 {
                        return Ok(());
                    }
                    while let Some((frame, length)) = wire::split_frame(&input, MAX_REQUEST_BYTES)? {
                        self.handle(Request::decode(frame)?, &time_sender)?;
                        input.drain(..length);
                    }
                }
                Some(proofs) = times.recv() => self.send_time(&proofs),
                () = due.notified() => {}
            }
            let view = self.hub.view.read().clone();
            let end = view.as_ref().map_or(Epoch(0), |view| view.end());
            let next = view.map_or(end, |view| self.advance(&view));
            self.send_notices();
            socket.write_all(&self.out).await?;
            self.out.clear();
            self.out.shrink_to(4096);
            if wake.is_none_or(|wake| wake < end || next < wake) {
                wake = Some(self.hub.wake_at(next, &due));
            }
            if next < end {
                tokio::task::yield_now().await;
            }
        }
    }

    fn handle(&mut self, request: Request<'_>, times: &mpsc::Sender<Proofs>) -> Result<()> {
        match request {
            Request::Hello(feed) => ensure!(feed == self.feed.id, "this relay serves another feed"),
            Request::Subscribe { id, cursor, query } => match self.stream(query, cursor) {
                Ok(_) if self.queries.len() == MAX_QUERIES => {
                    self.refuse(id, Refusal::OverLimit, "too many queries on one connection");
                }
                Ok(stream) => self.queries.push((id, stream)),
                Err(error) => self.refuse(id, Refusal::Invalid, &error.to_string()),
            },
            Request::Unsubscribe(id) => self.queries.retain(|query| query.0 != id),
            Request::Nonce(nonce) => {
                self.hub.joining[0].fetch_add(self.queries.is_empty().into(), Relaxed);
                let times = times.clone();
                let asked = self.follower.prove(vec![nonce], move |proofs| drop(times.try_send(proofs)));
                ensure!(asked.is_ok(), "too many nonces are waiting");
            }
            Request::Probe => {
                let view = self.hub.view.read().clone();
                view.inspect(|view| self.send_head(view));
            }
            Request::Relays(serial) => self.relays = Some(serial),
            Request::Datagrams(_) | Request::Confirm(_) | Request::Resend { .. } => {}
        }
        Ok(())
    }

    fn stream(&self, text: &str, cursor: Cursor) -> Result<Stream> {
        let plan = Plan::new(&self.feed, &text.parse::<Query>()?)?;
        Ok(Stream::new(Arc::new(plan), cursor)?)
    }

    /// Proves what is due, and returns the epoch that brings more.
    fn advance(&mut self, view: &View) -> Epoch {
        let (mut queries, mut next) = (std::mem::take(&mut self.queries), Epoch::MAX);
        if queries.iter().any(|(_, stream)| stream.due() < view.end()) {
            self.send_head(view);
        }
        queries.retain_mut(|(id, stream)| {
            let mut proven = Ok(true);
            while stream.due() < view.end() && self.out.len() < MAX_WRITE_BYTES && matches!(proven, Ok(true))
            {
                proven = PROVER.with_borrow_mut(|prover| prover.advance(view, stream, *id, &mut self.out));
            }
            match proven {
                Ok(_) => next = next.min(stream.due()),
                Err(Unavailable::Missing(file)) if self.follower.want(file) => next = next.min(view.end()),
                Err(_) => {
                    self.refuse(*id, Refusal::HistoryGone, "that history has expired here");
                    return false;
                }
            }
            true
        });
        self.queries = queries;
        next
    }

    fn send_head(&mut self, view: &View) {
        if let Some(latest) = view.latest() {
            self.send_delegation(&latest.delegation);
            Reply::Head(latest.head).encode(&mut self.out);
        }
    }

    fn send_time(&mut self, proofs: &Proofs) {
        self.send_delegation(proofs.delegation());
        let spread = self.hub.spread(self.feed.epoch_ns);
        Reply::Time { spread, proof: Box::new(proofs.get(0)) }.encode(&mut self.out);
    }

    fn send_delegation(&mut self, delegation: &Delegation) {
        if self.delegation.as_ref() != Some(delegation) {
            Reply::Delegation(*delegation).encode(&mut self.out);
            self.delegation = Some(*delegation);
        }
    }

    fn send_notices(&mut self) {
        let stalled = self.hub.stalled.load(Relaxed);
        if !std::mem::replace(&mut self.told_stalled, stalled) && stalled {
            Reply::Stalled.encode(&mut self.out);
        }
        if let (Some(known), Some(list)) = (&mut self.relays, &*self.hub.relays.read())
            && list.serial > *known
        {
            *known = list.serial;
            Reply::Relays(Box::new((**list).clone())).encode(&mut self.out);
        }
    }

    fn refuse(&mut self, id: u32, refusal: Refusal, reason: &str) {
        Reply::Refused { id: Some(id), refusal, reason }.encode(&mut self.out);
    }
}

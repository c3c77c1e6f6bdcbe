//! Stands in front of an honest server, and lies to the relays that follow it. It carries no datagrams.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tickproof_core::codec::Encoded;
use tickproof_core::{Epoch, Feed, RootKey, SignedHead};
use tickproof_feed::wire::{self, Label, Lack, Reply, Signed, Welcome, pack, unpack};
use tickproof_forest::{Checkpoint, SignedEpoch};
use tickproof_ops::Background;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::exchange::signer;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Has the exchange's key sign a root that this epoch's trades do not give, and has no checkpoint.
    Misbuild(Feed, Epoch),
    None,
    /// Everything comes this much later.
    Delay(Duration),
    /// Nothing comes, and nothing closes.
    Freeze,
    /// Epochs, files and checkpoints have a changed byte.
    Alter,
    /// Only files and checkpoints have.
    AlterHistory,
    /// It announces each epoch, and sends no epoch, file or time proof.
    Withhold,
    /// It announces each epoch, and then says that it lacks it.
    Deny,
    /// Files and checkpoints are 200 MB of zeros, just fast enough to keep the connection alive.
    Trickle,
    /// Only files are.
    TrickleFiles,
    /// Time proofs do not come.
    LoseNonces,
    /// Time proofs have a step too few.
    WrongTime,
    /// Each epoch comes under the next one's number.
    Renumber,
    /// Each head that is announced is from the future, and nobody signed it.
    ForgeHead,
    /// Each epoch names a key that is retired, and was never delegated.
    ForgeRetiredKey,
}

pub struct Proxy {
    pub address: String,
    state: Arc<State>,
    _background: Background,
}

struct State {
    fault: Mutex<Fault>,
    target: Mutex<String>,
    checkpoint: Mutex<Option<Bytes>>,
    spoiled: AtomicUsize,
    links: AtomicUsize,
}

impl Proxy {
    pub fn new(target: &str, fault: Fault) -> Self {
        Self::on(super::listener().0, target, fault)
    }

    pub fn on(listener: TcpListener, target: &str, fault: Fault) -> Self {
        let address = listener.local_addr().unwrap().to_string();
        let (checkpoint, spoiled, links) = Default::default();
        let state = Arc::new(State {
            fault: fault.into(),
            target: Mutex::new(target.into()),
            checkpoint,
            spoiled,
            links,
        });
        let (background, shared) = (Background::start("proxy").unwrap(), state.clone());
        listener.set_nonblocking(true).unwrap();
        background.handle().spawn(async move {
            let listener = tokio::net::TcpListener::from_std(listener).unwrap();
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(carry(socket, shared.clone()));
            }
        });
        Self { address, state, _background: background }
    }

    pub fn set(&self, fault: Fault) {
        *self.state.fault.lock() = fault;
    }

    /// Sends later connections to another server.
    pub fn point_at(&self, target: &str) {
        *self.state.target.lock() = target.into();
    }

    /// Gives this for any checkpoint or file.
    pub fn show(&self, checkpoint: &Checkpoint) {
        *self.state.checkpoint.lock() = Some(pack(&checkpoint.to_bytes()));
    }

    /// Links that have been opened through it.
    pub fn links(&self) -> usize {
        self.state.links.load(Relaxed)
    }

    /// Frames that a fault has hit.
    pub fn spoiled(&self) -> usize {
        self.state.spoiled.load(Relaxed)
    }
}

async fn carry(mut near: TcpStream, state: Arc<State>) -> io::Result<()> {
    let target = state.target.lock().clone();
    let mut far = TcpStream::connect(target).await?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    let ((mut requests, mut to_near), (mut replies, mut to_far)) = (near.split(), far.split());
    let (line, mut delayed) = mpsc::unbounded_channel();
    let read = async {
        loop {
            let reply = match Reply::decode(&wire::read_frame(&mut replies, usize::MAX).await?).unwrap() {
                Reply::Welcome(welcome) => {
                    state.links.fetch_add(1, Relaxed);
                    Reply::Welcome(Welcome { port: 0, ..welcome })
                }
                Reply::Data(packed) => Reply::Data(state.checkpoint.lock().clone().unwrap_or(packed)),
                reply => reply,
            };
            let fault = *state.fault.lock();
            let is_file = |packed| Checkpoint::from_bytes(&unpack(packed, usize::MAX).unwrap()).is_err();
            if let Reply::Data(packed) = &reply
                && (fault == Fault::Trickle || fault == Fault::TrickleFiles && is_file(packed))
            {
                state.spoiled.fetch_add(1, Relaxed);
                let (now, zeros) = (Instant::now(), Bytes::from(vec![0; 100_000]));
                let _ = line.send((now, Bytes::copy_from_slice(&200_000_000u32.to_le_bytes())));
                (0..2000).for_each(|piece| {
                    _ = line.send((now + Duration::from_millis(80) * piece, zeros.clone()))
                });
                return std::future::pending().await;
            }
            let delay = if let Fault::Delay(delay) = fault { delay } else { Duration::ZERO };
            let sent = spoil(reply.clone(), fault);
            state.spoiled.fetch_add((sent != Some(reply) || !delay.is_zero()).into(), Relaxed);
            let _ = sent.map(|reply| line.send((Instant::now() + delay, reply.frame())));
        }
    };
    let write = async {
        while let Some((due, frame)) = delayed.recv().await {
            if due > Instant::now() {
                sleep_until(due).await;
            }
            to_near.write_all(&frame).await?;
        }
        Ok(())
    };
    tokio::select! {
        ended = tokio::io::copy(&mut requests, &mut to_far) => ended.map(drop),
        ended = read => ended,
        ended = write => ended,
    }
}

fn spoil(reply: Reply, fault: Fault) -> Option<Reply> {
    let altered = |packed: &[u8]| {
        let mut bytes = unpack(packed, usize::MAX).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        pack(&bytes)
    };
    Some(match (fault, reply) {
        (Fault::Freeze, _) | (Fault::LoseNonces, Reply::Time(_)) => return None,
        (Fault::Withhold, Reply::Epoch(..) | Reply::Data(_) | Reply::Time(_)) => return None,
        (Fault::Alter, Reply::Epoch(epoch, packed)) => Reply::Epoch(epoch, altered(&packed)),
        (Fault::Alter | Fault::AlterHistory, Reply::Data(packed)) => Reply::Data(altered(&packed)),
        (Fault::Deny, Reply::Epoch(..)) => Reply::Lacking(Lack::Missing),
        (Fault::Renumber, Reply::Epoch(Label(epoch, portion), packed)) => {
            Reply::Epoch(Label(epoch.next(), portion), packed)
        }
        (Fault::ForgeHead, Reply::Beat(mut beat)) => {
            beat.newest.iter_mut().for_each(|newest| newest.1.head.epoch.0 += 1 << 20);
            Reply::Beat(beat)
        }
        (Fault::ForgeRetiredKey, Reply::Epoch(epoch, packed)) => {
            let mut signed = SignedEpoch::unpack(&packed).unwrap();
            (signed.delegation.serial, signed.head.head.serial) = (0, 0);
            Reply::Epoch(epoch, signed.pack())
        }
        (Fault::Misbuild(feed, epoch), Reply::Beat(mut beat)) => {
            beat.newest.iter_mut().for_each(|newest| misbuild(&feed, epoch, &mut newest.1));
            Reply::Beat(beat)
        }
        (Fault::Misbuild(feed, epoch), Reply::Epoch(label, packed)) => {
            let mut signed = SignedEpoch::unpack(&packed).unwrap();
            misbuild(&feed, epoch, &mut signed.head);
            Reply::Epoch(label, signed.pack())
        }
        (Fault::Misbuild(..), Reply::Data(_)) => Reply::Lacking(Lack::Missing),
        (Fault::WrongTime, Reply::Time(mut time)) => {
            time.proof.path.0.pop();
            Reply::Time(time)
        }
        (_, reply) => reply,
    })
}

fn misbuild(feed: &Feed, epoch: Epoch, signed: &mut SignedHead) {
    if signed.head.epoch == epoch {
        signed.head.directory.0[0] ^= 1;
        *signed = signer(&RootKey::new(&[1; 32]), feed, 1, Epoch(0)).sign(feed, signed.head);
    }
}

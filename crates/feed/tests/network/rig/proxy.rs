//! Stands in front of an honest server, and spoils what it sends.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tickproof_core::codec::Encoded;
use tickproof_feed::wire::{self, Lack, Reply, Standing};
use tickproof_forest::SignedEpoch;
use tickproof_ops::Background;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    None,
    /// Everything comes this much later.
    Delay(Duration),
    /// Epochs to all followers queue for one line of this many bytes a second.
    Narrow(u64),
    /// Nothing comes, and nothing closes.
    Freeze,
    /// Epochs, files and checkpoints have a changed byte.
    Alter,
    /// It claims the best place in the tree and a free slot, and sends no epoch, file or time proof.
    Withhold,
    /// It announces each epoch, and then says that it lacks it.
    Deny,
    /// Files and checkpoints are 200 MB of zeros, just fast enough to keep the connection alive.
    Trickle,
    /// Time proofs do not come.
    LoseNonces,
    /// Time proofs have a step too few.
    WrongTime,
    /// Each epoch comes under the next one's number.
    Renumber,
    /// In place of each epoch comes a head from the future, which nobody signed.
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
    spoiled: AtomicUsize,
    /// When the narrow line is free.
    free_at: Mutex<Instant>,
}

impl Proxy {
    pub fn new(target: &str, fault: Fault) -> Self {
        Self::on(super::listener().0, target, fault)
    }

    pub fn on(listener: TcpListener, target: &str, fault: Fault) -> Self {
        let address = listener.local_addr().unwrap().to_string();
        let state =
            Arc::new(State { fault: fault.into(), spoiled: 0.into(), free_at: Instant::now().into() });
        let (background, shared, target) =
            (Background::start("proxy").unwrap(), state.clone(), target.to_owned());
        listener.set_nonblocking(true).unwrap();
        background.handle().spawn(async move {
            let listener = tokio::net::TcpListener::from_std(listener).unwrap();
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(carry(socket, target.clone(), shared.clone()));
            }
        });
        Self { address, state, _background: background }
    }

    pub fn set(&self, fault: Fault) {
        *self.state.fault.lock() = fault;
    }

    /// Keeps the narrow line busy for `time`.
    pub fn clog(&self, time: Duration) {
        self.state.queue(time);
    }

    /// Frames that a fault has hit.
    pub fn spoiled(&self) -> usize {
        self.state.spoiled.load(Relaxed)
    }
}

impl State {
    /// Takes the narrow line for `time`, and returns the wait for it. As with a shaper, an idle line delays nothing.
    fn queue(&self, time: Duration) -> Duration {
        let (mut free_at, now) = (self.free_at.lock(), Instant::now());
        let wait = free_at.saturating_duration_since(now);
        *free_at = now + wait + time;
        wait
    }
}

async fn carry(mut near: TcpStream, target: String, state: Arc<State>) -> io::Result<()> {
    let mut far = TcpStream::connect(target).await?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    let ((mut requests, mut to_near), (mut replies, mut to_far)) = (near.split(), far.split());
    let (line, mut delayed) = mpsc::unbounded_channel();
    let read = async {
        loop {
            let frame = wire::read_frame(&mut replies, usize::MAX).await?;
            let fault = *state.fault.lock();
            let delay = match fault {
                Fault::Delay(delay) => delay,
                Fault::Narrow(bytes_per_s) if matches!(Reply::decode(&frame), Ok(Reply::Epoch(..))) => {
                    state.queue(Duration::from_secs_f64(frame.len() as f64 / bytes_per_s as f64))
                }
                _ => Duration::ZERO,
            };
            if fault == Fault::Trickle && matches!(Reply::decode(&frame), Ok(Reply::Data(_))) {
                state.spoiled.fetch_add(1, Relaxed);
                let (now, zeros) = (Instant::now(), Bytes::from(vec![0; 100_000]));
                let _ = line.send((now, Bytes::copy_from_slice(&200_000_000u32.to_le_bytes())));
                (0..2000).for_each(|piece| {
                    _ = line.send((now + Duration::from_millis(80) * piece, zeros.clone()))
                });
                return std::future::pending().await;
            }
            let sent = spoil(&frame, fault);
            if fault == Fault::Deny && sent.as_ref() != Some(&frame) {
                let _ = line.send((Instant::now(), Reply::Lacking(Lack::Missing).frame()));
            }
            state.spoiled.fetch_add((sent.as_ref() != Some(&frame) || !delay.is_zero()).into(), Relaxed);
            let _ = sent.map(|frame| line.send((Instant::now() + delay, frame)));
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

fn spoil(frame: &Bytes, fault: Fault) -> Option<Bytes> {
    match (fault, Reply::decode(frame).unwrap()) {
        (Fault::Freeze, _) | (Fault::LoseNonces | Fault::Withhold, Reply::Time(_)) => None,
        (Fault::Alter, Reply::Epoch(..) | Reply::Data(_)) => {
            let mut frame = frame.to_vec();
            *frame.last_mut()? ^= 1;
            Some(frame.into())
        }
        (Fault::Withhold | Fault::Deny, Reply::Epoch(_, bytes)) => {
            let signed = SignedEpoch::from_bytes(&bytes).unwrap();
            let have = wire::Have { delegation: signed.delegation, head: signed.head, bytes: u64::MAX };
            Some(Reply::Have(Box::new(have)).frame())
        }
        (Fault::Renumber, Reply::Epoch(epoch, bytes)) => Some(Reply::Epoch(epoch.next(), bytes).frame()),
        (Fault::ForgeHead, Reply::Epoch(_, bytes)) => {
            let SignedEpoch { delegation, mut head, .. } = SignedEpoch::from_bytes(&bytes).unwrap();
            head.head.epoch.0 += 1 << 20;
            Some(Reply::Have(Box::new(wire::Have { delegation, head, bytes: 0 })).frame())
        }
        (Fault::ForgeRetiredKey, Reply::Epoch(_, bytes)) => {
            let mut signed = SignedEpoch::from_bytes(&bytes).unwrap();
            (signed.delegation.serial, signed.head.head.serial) = (0, 0);
            Some(Reply::epoch_frame(&signed))
        }
        (Fault::Withhold, Reply::Data(_)) => None,
        (Fault::Withhold, Reply::Slot(_)) => Some(Reply::Slot(true).frame()),
        (Fault::Withhold, Reply::Standing(standing)) => {
            Some(Reply::Standing(Standing { depth: Some(0), free: true, ..standing }).frame())
        }
        (Fault::WrongTime, Reply::Time(mut time)) => {
            time.proof.path.0.pop();
            Some(Reply::Time(time).frame())
        }
        _ => Some(frame.clone()),
    }
}

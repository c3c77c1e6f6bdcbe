//! How other threads reach a worker.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};

use mio::net::TcpStream;
use mio::{Registry, Token, Waker};
use parking_lot::Mutex;
use tickproof_core::Nonce;
use tickproof_delivery::relay::{Asker, JobId};
use tickproof_feed::Proofs;
use tickproof_forest::View;
use tickproof_protocol::RelayList;
use tickproof_proving::Proved;

use crate::files::File;

/// The event that a [`Mailbox`] raises.
pub(crate) const MAIL: Token = Token(usize::MAX);

/// Each kind is bounded where it starts: by open files, by the jobs and nonces of leases, or by the feed.
pub(crate) enum Mail {
    View(Arc<View>),
    Relays(Arc<RelayList>),
    Accepted(TcpStream, IpAddr, File),
    Proved(Box<Proved>),
    /// That job waits for a file.
    Waiting(JobId),
    /// It no longer does.
    Ready(JobId),
    Time(Vec<(Asker, Nonce)>, Proofs),
    Drain,
    Stop,
}

pub(crate) struct Mailbox {
    mail: Mutex<Vec<Mail>>,
    /// Whether there is mail, for which the worker has been woken.
    is_raised: AtomicBool,
    waker: Waker,
}

impl Mailbox {
    pub fn new(registry: &Registry) -> io::Result<Self> {
        Ok(Self { mail: Mutex::default(), is_raised: false.into(), waker: Waker::new(registry, MAIL)? })
    }

    pub fn post(&self, mail: Mail) {
        let mut waiting = self.mail.lock();
        waiting.push(mail);
        let was_raised = self.is_raised.swap(true, Release);
        drop(waiting);
        if !was_raised {
            self.waker.wake().expect("an open eventfd can be written");
        }
    }

    pub fn take(&self) -> Vec<Mail> {
        if !self.is_raised.load(Acquire) {
            return Vec::new();
        }
        let mut waiting = self.mail.lock();
        self.is_raised.store(false, Release);
        std::mem::take(&mut waiting)
    }
}

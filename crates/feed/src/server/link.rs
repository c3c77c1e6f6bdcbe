//! Serves one follower's link: heads or whole epochs, epochs on request, and nonces.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tickproof_core::{Epoch, Nonce};
use tokio::io::AsyncRead;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};

use super::Shared;
use super::gate::Pass;
use crate::wire::{self, Lack, Reply, Request, Standing, Time, invalid};

/// Requests read and not yet acted on. The reader waits when there are more.
const MAX_QUEUED_REQUESTS: usize = 16;
/// Unanswered nonce roots of one link, which also bounds its queue of answers. More are dropped.
const MAX_LINK_ROOTS: usize = 2 * wire::MAX_ROOTS;
/// What opening a link counts as, in bytes of requests, since each is sent the relay list.
const OPENING_BYTES: usize = 15 << 10;
/// A link with nothing else to carry carries a ping this long after an epoch was due.
const PING_AFTER: Duration = Duration::from_millis(50);

pub(super) async fn serve(
    shared: &Arc<Shared>,
    pass: &Pass,
    mut reader: impl AsyncRead + Unpin,
    socket: OwnedWriteHalf,
) -> io::Result<()> {
    pass.allowance.request(OPENING_BYTES).await;
    let listed = pass.allowance.name.is_some();
    if listed {
        pass.allowance.relinked.notify_waiters();
    }
    let (requests, queued) = mpsc::channel(MAX_QUEUED_REQUESTS);
    let read = async {
        loop {
            let frame = wire::read_frame(&mut reader, wire::MAX_REQUEST_BYTES).await?;
            pass.allowance.request(frame.len()).await;
            let _ = requests.send(Request::decode(&frame).map_err(invalid)?).await;
        }
    };
    let (times, answered) = mpsc::unbounded_channel();
    let mut link = Link {
        shared,
        pass,
        id: rand::random(),
        socket,
        notices: Vec::new(),
        written_at: Instant::now(),
        told: Epoch(0),
        pushing: false,
        wanted: Epoch(0)..Epoch(0),
        standing: None,
        list_serial: 0,
        roots: Arc::new(Semaphore::new(MAX_LINK_ROOTS)),
        times,
    };
    tokio::select! {
        biased;
        () = pass.allowance.relinked.notified(), if listed => Err(io::Error::other("the relay opened another link")),
        ended = read => ended,
        ended = link.run(queued, answered) => ended,
    }
}

/// An answer, with the permits that its root holds until it is sent.
type Answer = (Bytes, [tokio::sync::OwnedSemaphorePermit; 2]);

struct Link<'a> {
    shared: &'a Arc<Shared>,
    pass: &'a Pass,
    id: u64,
    socket: OwnedWriteHalf,
    /// Small frames that leave together.
    notices: Vec<u8>,
    written_at: Instant,
    /// The first epoch neither announced nor pushed.
    told: Epoch,
    pushing: bool,
    wanted: Range<Epoch>,
    standing: Option<Standing>,
    list_serial: u64,
    roots: Arc<Semaphore>,
    times: mpsc::UnboundedSender<Answer>,
}

impl Link<'_> {
    async fn run(
        &mut self,
        mut requests: mpsc::Receiver<Request>,
        mut answered: mpsc::UnboundedReceiver<Answer>,
    ) -> io::Result<()> {
        let mut changed = self.shared.changed.subscribe();
        let quiet = (self.shared.epoch_time() + PING_AFTER).min(wire::SILENCE / 3);
        loop {
            changed.mark_unchanged();
            self.tell_epochs().await?;
            self.tell_standing()?;
            while let Ok((frame, _permits)) = answered.try_recv() {
                self.notices.extend_from_slice(&frame);
            }
            self.flush().await?;
            tokio::select! {
                biased;
                Some(request) = requests.recv() => self.obey(request)?,
                () = std::future::ready(()), if !self.wanted.is_empty() => self.send_wanted().await?,
                _ = changed.changed() => {}
                Some((frame, _permits)) = answered.recv() => self.notices.extend_from_slice(&frame),
                () = sleep_until(self.written_at + quiet) => self.notice(&Reply::Ping),
            }
        }
    }

    fn obey(&mut self, request: Request) -> io::Result<()> {
        match request {
            Request::Ping => {}
            Request::Follow { urgent } => {
                let held =
                    self.shared.slots.lock().take(self.id, &self.pass.allowance, urgent, Instant::now());
                if held && !self.pushing {
                    self.shared.changed.send_replace(());
                }
                self.pushing = held;
                self.notice(&Reply::Slot(held));
            }
            Request::Unfollow => self.give_back(),
            Request::Want { from, to } => self.wanted = from..to,
            Request::Nonces(roots) => roots.into_iter().for_each(|root| self.take_root(root)),
            Request::Relays(list) => self.shared.offer_relays(list).map_err(invalid)?,
            _ => return Err(invalid("a request that a link does not carry")),
        }
        Ok(())
    }

    /// Pushes the new epochs to a follower that holds a slot, and announces the newest to any other.
    async fn tell_epochs(&mut self) -> io::Result<()> {
        if self.pushing && !self.shared.slots.lock().holds(self.id) {
            self.pushing = false;
            self.notice(&Reply::Slot(false));
        }
        while self.pushing
            && let Some(frame) = self.recent(self.told)
        {
            self.told = self.told.next();
            self.shared.meters.pushed_bytes.add(frame.len());
            self.write(&frame).await?;
        }
        let newest = self.shared.recent.lock().newest();
        // An epoch that came during the last write is pushed on the next round.
        let pushed_next = self.pushing && self.recent(self.told).is_some();
        if let Some(have) = newest.filter(|have| have.head.head.epoch >= self.told && !pushed_next) {
            self.told = have.head.head.epoch.next();
            self.notice(&Reply::Have(Box::new(have)));
        }
        Ok(())
    }

    fn tell_standing(&mut self) -> io::Result<()> {
        let list_serial = self.shared.roster.serial();
        if list_serial > self.list_serial
            && let Some(list) = self.shared.roster.signed()
        {
            self.list_serial = list.serial;
            self.notice(&Reply::Relays((*list).clone()));
            if self.shared.roster.name(self.pass.address) != self.pass.allowance.name {
                // The follower dials again, and gets the allowance that is now its due.
                return Err(io::Error::other("the relay's entry on the list has changed"));
            }
        }
        let slots = self.shared.slots.lock();
        let (depth, free) = (slots.depth, slots.free(self.pass.allowance.name.is_some()));
        let followers = || slots.names().take(wire::MAX_REFERRALS);
        let known = |told: &Standing| {
            (told.depth, told.free, told.list_serial) == (depth, free, list_serial)
                && followers().eq(&told.followers)
        };
        if !self.standing.as_ref().is_some_and(known) {
            let standing =
                Standing { depth, free, list_serial, followers: followers().map(str::to_owned).collect() };
            self.notices.extend_from_slice(&Reply::Standing(standing.clone()).frame());
            self.standing = Some(standing);
        }
        Ok(())
    }

    async fn send_wanted(&mut self) -> io::Result<()> {
        let epoch = self.wanted.start;
        let frame = match (self.recent(epoch), self.shared.view()) {
            (Some(frame), _) => Ok(frame),
            (None, Some(view)) if epoch < view.end() => {
                let read = move || view.epoch(epoch).map(|signed| Reply::epoch_frame(&signed));
                spawn_blocking(read).await?.map_err(super::calls::lack)
            }
            _ => Err(Lack::Missing),
        };
        match frame {
            Ok(frame) => {
                self.wanted.start = epoch.next();
                // Even an empty epoch may cost a read from disk.
                self.pass.allowance.pulls.pass(frame.len().max(4096)).await;
                self.shared.meters.pulled_bytes.add(frame.len());
                self.write(&frame).await?;
            }
            Err(lack) => {
                self.wanted.end = epoch;
                self.notice(&Reply::Lacking(lack));
            }
        }
        Ok(())
    }

    fn take_root(&self, root: Nonce) {
        let permits = [&self.roots, &self.pass.allowance.roots].map(|room| room.clone().try_acquire_owned());
        let [Ok(own), Ok(shared)] = permits else { return };
        self.shared.meters.nonce_roots_taken.add(1);
        let times = self.times.clone();
        self.shared.nonces.offer_counted(&[root], move |proofs| {
            let time = Time { root, delegation: *proofs.delegation(), proof: proofs.get(0) };
            let _ = times.send((Reply::Time(Box::new(time)).frame(), [own, shared]));
        });
    }

    fn recent(&self, epoch: Epoch) -> Option<Bytes> {
        self.shared.recent.lock().get(epoch)
    }

    fn notice(&mut self, reply: &Reply) {
        self.notices.extend_from_slice(&reply.frame());
    }

    async fn flush(&mut self) -> io::Result<()> {
        if !self.notices.is_empty() {
            self.shared.meters.notice_bytes.add(self.notices.len());
            wire::write_frame(&mut self.socket, &std::mem::take(&mut self.notices)).await?;
            self.written_at = Instant::now();
        }
        Ok(())
    }

    async fn write(&mut self, frame: &[u8]) -> io::Result<()> {
        self.flush().await?;
        wire::write_frame(&mut self.socket, frame).await?;
        self.written_at = Instant::now();
        Ok(())
    }

    fn give_back(&mut self) {
        self.pushing = false;
        if self.shared.slots.lock().give_back(self.id) {
            self.shared.changed.send_replace(());
        }
    }
}

impl Drop for Link<'_> {
    fn drop(&mut self) {
        self.give_back();
    }
}

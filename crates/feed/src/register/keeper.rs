//! The witness's end of the register's link.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tickproof_core::{Digest, Feed, Keyring, Timeline};
use tickproof_disk::Disk;
use tickproof_ops::Background;
use tokio::io::AsyncWrite;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::watch;

use super::file::{Place, Stored};
use super::link::{Call, Refusal, Reply, VERSION, statement};
use super::rules::Register;
use super::signed::SignedOffer;
use crate::serve::Room;
use crate::server::Server;
use crate::wire::credentials::{Credentials, Holder};
use crate::wire::{self, MAX_REQUEST_BYTES, frame, invalid, unframe};

const FILE: &str = "register";

/// Connections whose first offer has changed the register. A leader has one, and a starting member or a recovery another.
const CONNECTIONS: usize = 32;

/// Keeps one witness's register.
pub(crate) struct Keeper {
    feed: Feed,
    /// Earlier keys are retired. A new register has no mark to show that.
    lowest_serial: u32,
    credentials: Credentials,
    place: Place,
    /// Locked for the whole of a change. It is empty while the file cannot be opened.
    stored: Mutex<Option<Stored>>,
    /// What was last synced, for those who must not wait for the disk.
    synced: watch::Sender<Option<Register<SignedOffer>>>,
    thread: Handle,
    connections: Room,
}

impl Keeper {
    /// Gives a relay with the operator's credentials its register, which is served for as long as the thread is kept.
    pub(crate) fn start(
        Server { node, door, .. }: &Server,
        disk: Arc<dyn Disk>,
        lowest_serial: u32,
    ) -> io::Result<Option<Background>> {
        let own = node.credentials.clone().filter(|it| it.certificate.holder == Holder::Operator);
        let Some(credentials) = own else { return Ok(None) };
        let (feed, background) = (node.feed, Background::start(FILE)?);
        let place = Place { path: node.dir.join(FILE), disk, feed_id: feed.id };
        let (thread, connections) = (background.handle().clone(), Room::new(CONNECTIONS));
        let (stored, synced) = Default::default();
        let keeper = Self { feed, lowest_serial, credentials, place, stored, synced, thread, connections };
        // After a failure, each offer tries again.
        keeper.take(None).ok();
        door.register.get_or_init(|| keeper.into());
        Ok(Some(background))
    }

    /// Whether the witness may say that it has synced epochs of `timeline`. It may not once a recovery has ended that timeline,
    /// since members that still run with it would acknowledge trades which the recovery has not seen.
    pub(crate) fn confirms(&self, timeline: Timeline) -> bool {
        let synced = self.synced.borrow();
        synced.as_ref().is_some_and(|it| !it.shown().term.is_some_and(|term| term.ends(timeline)))
    }

    /// Answers a connection's `first` frame, which only a witness has a `keeper` for. A stranger gets one answer, on the
    /// caller's thread. Anybody can read an offer and repeat it, so only one that changes the register leads to its own thread.
    pub(crate) async fn admit(
        keeper: Option<Arc<Self>>,
        mut socket: TcpStream,
        peer: IpAddr,
        first: Bytes,
    ) -> io::Result<()> {
        let Some(keeper) = keeper else { return send(&mut socket, Err(Refusal::NoWitness)).await };
        let mut keyring = Keyring::new(keeper.feed, 0);
        let call = match keeper.check(&first, &mut keyring)? {
            Ok(call) if call.offer.as_ref().is_some_and(|offer| keeper.is_news(offer)) => call,
            call => {
                let read = |call: Call| Ok(keeper.attest(&call.challenge, keeper.read()?));
                return send(&mut socket, call.and_then(read)).await;
            }
        };
        let (socket, serving) = (socket.into_std()?, keeper.clone());
        let task = keeper
            .thread
            .spawn(async move { serving.serve(TcpStream::from_std(socket)?, call, keyring).await });
        keeper.connections.add(peer, task.abort_handle());
        Ok(())
    }

    async fn serve(
        self: Arc<Self>,
        mut socket: TcpStream,
        mut call: Call,
        mut keyring: Keyring,
    ) -> io::Result<()> {
        socket.set_nodelay(true)?;
        // Another connection may have brought the same offer meanwhile.
        let stays = call.offer.as_ref().is_some_and(|offer| self.is_news(offer));
        loop {
            // This thread has nothing to do that need not wait for the sync.
            let taken = self.take(call.offer.as_ref());
            send(&mut socket, taken.map(|register| self.attest(&call.challenge, register))).await?;
            if !stays {
                return Ok(());
            }
            // A caller that sends many calls at once must not hold up the leader's.
            tokio::task::yield_now().await;
            call = match self.check(&wire::read_frame(&mut socket, MAX_REQUEST_BYTES).await?, &mut keyring)? {
                Ok(call) => call,
                Err(refusal) => return send(&mut socket, Err(refusal)).await,
            };
        }
    }

    fn check(&self, frame: &Bytes, keyring: &mut Keyring) -> io::Result<Result<Call, Refusal>> {
        if frame.get(size_of::<u32>()) != Some(&VERSION) {
            return Ok(Err(Refusal::Version));
        }
        Ok(match unframe::<Call>(frame).map_err(invalid)? {
            call if call.feed_id != self.feed.id => Err(Refusal::OtherFeed),
            call if call.offer.as_ref().is_some_and(|it| !it.is_genuine(keyring)) => Err(Refusal::Forged),
            // It is still shown the register, from which members that were rolled back learn of that.
            call => {
                Ok(Call { offer: call.offer.filter(|it| it.as_ref().serial >= self.lowest_serial), ..call })
            }
        })
    }

    fn is_news(&self, offer: &SignedOffer) -> bool {
        let Ok(before) = self.read() else { return true };
        let mut after = before.clone();
        after.take(offer);
        after != before
    }

    fn read(&self) -> Result<Register<SignedOffer>, Refusal> {
        self.synced.borrow().clone().ok_or(Refusal::Disk)
    }

    /// The register once it has taken a genuine offer, and is synced. Blocks.
    fn take(&self, offer: Option<&SignedOffer>) -> Result<Register<SignedOffer>, Refusal> {
        let mut stored = self.stored.lock();
        let mut change = || {
            let stored = match &mut *stored {
                Some(stored) => stored,
                unopened => unopened.insert(Stored::open(&self.place)?),
            };
            let mut register = stored.register().clone();
            offer.inspect(|offer| register.take(offer));
            if register != *stored.register() {
                stored.store(&self.place, register.clone())?;
            }
            self.synced.send_replace(Some(register.clone()));
            io::Result::Ok(register)
        };
        change().map_err(|error| {
            let path = self.place.path.display();
            tracing::error!(%path, %error, "cannot use the register; if the file stays unreadable, remove it");
            Refusal::Disk
        })
    }

    fn attest(&self, challenge: &Digest, register: Register<SignedOffer>) -> Reply {
        let attestation = self.credentials.attest(&statement(challenge, &register));
        Reply::Holds(register.into(), attestation.into())
    }
}

async fn send(socket: &mut (impl AsyncWrite + Unpin), reply: Result<Reply, Refusal>) -> io::Result<()> {
    wire::write_frame(socket, &frame(&reply.unwrap_or_else(Reply::Refused))).await
}

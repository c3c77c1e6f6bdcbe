//! Joins the [`Sender`] to its sockets, on the live thread.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use bytes::Bytes;
use tickproof_core::{Epoch, Nanos, Nonce};
use tickproof_forest::SignedBody;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::AbortHandle;
use tokio::task::coop::consume_budget;

use super::closed::Papers;
use super::gate::{Caller, Gate, Share};
use super::stream::Stream;
use crate::node::Node;
use crate::pace::{now, sleep_until};
use crate::sender::{Key, Output, Rank, Sender};
use crate::wire::{self, MAX_REQUEST_BYTES, Parcel, Refusal, Reply, Route, Time, Udp, Welcome, key_of};

/// Frames that wait for a follower's stream: over ten seconds of them. One that takes none for so long is closed.
const MAX_QUEUED_FRAMES: usize = 1024;

/// The [`Output`]s for a stream.
enum Queued {
    Frame(Bytes),
    Epoch(Bytes),
}

/// Each follower's requests are paced before they get here, which bounds the queue.
enum Input {
    Bound(Udp),
    PublishBody(Parcel<SignedBody>),
    Publish(Parcel),
    Open(Key, Connection),
    Frame(Key, Bytes),
    Written(Key),
    Answer(Key, Box<Time>),
    Closed(Key),
}

struct Connection {
    caller: Caller,
    papers: Papers,
    share: Arc<Share>,
    /// Dropping it ends the link's task.
    frames: mpsc::Sender<Queued>,
    /// Datagrams go only to the address that opened the stream, so that nobody can aim them at another.
    ip: IpAddr,
    route: Option<Route>,
}

/// The handle of the task that serves all links.
#[derive(Clone)]
pub(crate) struct Links {
    inputs: mpsc::UnboundedSender<Input>,
    live: Handle,
    node: Arc<Node>,
    announced: watch::Receiver<Epoch>,
}

/// Tells of a link's end, also when its task is aborted.
struct Closer(Key, mpsc::UnboundedSender<Input>);

impl Drop for Closer {
    fn drop(&mut self) {
        let _ = self.1.send(Input::Closed(self.0));
    }
}

impl Links {
    pub(super) fn start(node: Arc<Node>, gate: Arc<Gate>, live: &Handle) -> Self {
        let (inputs, inbox) = mpsc::unbounded_channel();
        let sender = Sender::new(node.feed.epoch_ns as Nanos, node.limits.slots);
        let (announce, announced) = watch::channel(Epoch(0));
        live.spawn(
            Driver {
                node: node.clone(),
                gate,
                sender,
                links: HashMap::new(),
                inputs: inputs.clone(),
                udp: None,
                announcing: None,
                announced: announce,
            }
            .run(inbox),
        );
        Self { inputs, live: live.clone(), node, announced }
    }

    /// Opens the socket that epochs leave by.
    pub fn bind(&self, address: SocketAddr) -> io::Result<()> {
        let _entered = self.live.enter();
        Udp::bind(address).map(|udp| _ = self.inputs.send(Input::Bound(udp)))
    }

    /// Offers a checked body to followers, ahead of its head.
    pub fn publish_body(&self, body: Parcel<SignedBody>) {
        let _ = self.inputs.send(Input::PublishBody(body));
    }

    /// Offers a checked epoch to followers.
    pub fn publish(&self, parcel: Parcel) {
        let _ = self.inputs.send(Input::Publish(parcel));
    }

    /// The end of the last published epoch whose head has been handed to every follower's socket that had room.
    pub fn announced(&self) -> watch::Receiver<Epoch> {
        self.announced.clone()
    }

    pub(super) fn open(
        &self,
        socket: std::net::TcpStream,
        caller: (Caller, Papers),
        share: Arc<Share>,
    ) -> AbortHandle {
        let closer = Closer(rand::random(), self.inputs.clone());
        self.live.spawn(carry(self.node.clone(), socket, caller, share, closer)).abort_handle()
    }
}

/// Moves one link's frames.
async fn carry(
    node: Arc<Node>,
    socket: std::net::TcpStream,
    (caller, papers): (Caller, Papers),
    share: Arc<Share>,
    closer: Closer,
) -> io::Result<()> {
    let (Closer(key, inputs), ip) = (&closer, socket.peer_addr()?.ip().to_canonical());
    let ((reader, writer), (frames, mut queued)) =
        (TcpStream::from_std(socket)?.into_split(), mpsc::channel(MAX_QUEUED_FRAMES));
    let _ = inputs.send(Input::Open(
        *key,
        Connection { caller, papers, share: share.clone(), frames, ip, route: None },
    ));
    let read = async {
        let mut reader = BufReader::new(reader);
        loop {
            let frame = wire::read_frame(&mut reader, MAX_REQUEST_BYTES).await?;
            share.requests.pass(1).await;
            let _ = inputs.send(Input::Frame(*key, frame));
        }
    };
    let write = async {
        let mut stream = Stream::new(writer);
        while let Some(queued) = queued.recv().await {
            let (Queued::Frame(frame) | Queued::Epoch(frame)) = &queued;
            stream.write(frame, || node.line.lock().copy_bytes_per_s()).await?;
            if let Queued::Epoch(_) = queued {
                let _ = inputs.send(Input::Written(*key));
            }
        }
        Ok(())
    };
    tokio::select! {
        ended = read => ended,
        ended = write => ended,
    }
}

struct Driver {
    node: Arc<Node>,
    gate: Arc<Gate>,
    sender: Sender,
    links: HashMap<Key, Connection>,
    inputs: mpsc::UnboundedSender<Input>,
    udp: Option<Udp>,
    /// The end of a published epoch whose head has yet to leave the [`Sender`].
    announcing: Option<Epoch>,
    announced: watch::Sender<Epoch>,
}

impl Driver {
    async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<Input>) {
        let (mut lists, mut buffer, mut inputs, mut datagrams) =
            (self.node.roster.watch(), Vec::new(), Vec::new(), Vec::new());
        let mut replaced = self.node.issues.replaced.subscribe();
        loop {
            let receive = async {
                self.udp.as_ref()?.receive(&mut buffer, &mut datagrams).await;
                Some(())
            };
            tokio::select! {
                _ = inbox.recv_many(&mut inputs, 64) => inputs.drain(..).for_each(|input| self.handle(input)),
                Some(()) = receive => datagrams.drain(..).for_each(|(route, bytes)| self.take_datagram(route, &bytes)),
                Ok(()) = lists.changed() => self.review(),
                Ok(()) = replaced.changed() => self.review(),
                () = sleep_until(self.sender.poll_timeout()) => {}
            }
            self.sender.describe(self.node.standing.lock().depth, self.node.roster.serial());
            while let Some(output) = self.poll() {
                self.carry_out(output);
                self.note_announcement();
                // However much followers ask for, this node must go on receiving.
                consume_budget().await;
            }
            self.note_announcement();
            let (meters, stats) = (&self.node.meters, self.sender.stats);
            meters.followers.set(self.sender.followers() as u64);
            meters.connections.set(self.links.len() as u64);
            meters.repairs_served.set(stats.repairs);
            meters.breaker_trips.set(stats.trips);
            meters.streamed_epochs.set(stats.streamed);
        }
    }

    fn poll(&mut self) -> Option<Output> {
        self.sender.poll(&mut self.node.line.lock(), now())
    }

    /// The first poll after a publication has every follower's head among its outputs.
    fn note_announcement(&mut self) {
        if let Some(end) = self.announcing.take_if(|_| !self.sender.has_outputs()) {
            // This thread runs its tasks in turn, so those that write the streams come first.
            let announced = self.announced.clone();
            tokio::spawn(async move { announced.send_replace(end) });
        }
    }

    fn handle(&mut self, input: Input) {
        match input {
            Input::Bound(udp) => self.udp = Some(udp),
            Input::PublishBody(body) => self.sender.publish_body(body),
            Input::Publish(parcel) => {
                let epoch = parcel.signed().epoch().0;
                self.sender.publish(parcel, now());
                self.announcing = Some(Epoch(epoch).next());
                tracing::trace!(epoch, bytes = self.sender.copy_bytes());
            }
            Input::Open(key, link) => self.open(key, link),
            Input::Frame(key, frame) => {
                if self.sender.handle_frame(key, &frame, now()).is_err() {
                    self.close(key);
                }
            }
            Input::Written(key) => self.sender.handle_written(key),
            Input::Answer(key, time) => self.sender.answer(key, time),
            Input::Closed(key) => self.close(key),
        }
    }

    fn open(&mut self, key: Key, link: Connection) {
        if let Err(refusal) = self.gate.admit(&link.caller, link.papers) {
            self.node.meters.refusals.add(1);
            link.frames.try_send(Queued::Frame(Reply::Refused(refusal).frame())).ok();
            return;
        }
        let rank = self.gate.standing(&link.caller).0;
        if matches!(link.caller, Caller::Certified(_)) && rank != Rank::Stranger {
            let older = self.links.iter().find(|(_, older)| Arc::ptr_eq(&older.share, &link.share));
            if let Some(older) = older.map(|(key, _)| *key) {
                self.write(older, Queued::Frame(Reply::Refused(Refusal::Replaced).frame()));
                self.close(older);
            }
        }
        let welcome =
            Welcome { key, port: self.udp.as_ref().map_or(0, Udp::port), stranger: rank == Rank::Stranger };
        self.links.insert(key, link);
        self.write(key, Queued::Frame(Reply::Welcome(welcome).frame()));
        self.sender.open(key, rank, now());
    }

    /// Applies a new relay list, or new credentials. A follower whose share changes dials again, and gets the one that is
    /// now its due.
    fn review(&mut self) {
        for key in Vec::from_iter(self.links.keys().copied()) {
            if let Err(refusal) = self.gate.admit(&self.links[&key].caller, self.links[&key].papers) {
                self.write(key, Queued::Frame(Reply::Refused(refusal).frame()));
                self.close(key);
                continue;
            }
            match self.gate.standing(&self.links[&key].caller) {
                (rank, share) if Arc::ptr_eq(&share, &self.links[&key].share) => {
                    self.sender.set_rank(key, rank)
                }
                _ => self.close(key),
            }
        }
    }

    fn take_datagram(&mut self, route: Route, datagram: &Bytes) {
        let Some((key, link)) = key_of(datagram).and_then(|key| Some((key, self.links.get_mut(&key)?)))
        else {
            return;
        };
        if route.remote.ip().to_canonical() == link.ip {
            link.route = Some(route);
            if self.sender.handle_datagram(key, datagram, now()).is_err() {
                self.close(key);
            }
        }
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Frame(key, frame) => self.write(key, Queued::Frame(frame)),
            Output::Epoch(key, frame) => self.write(key, Queued::Epoch(frame)),
            Output::Datagrams(key, size, bytes) => {
                if let Some((udp, route)) =
                    self.udp.as_ref().zip(self.links.get(&key).and_then(|link| link.route))
                {
                    self.node.meters.live_bytes.add(bytes.len());
                    udp.send(route, &bytes, size);
                }
            }
            Output::Roots(key, roots) => roots.into_iter().for_each(|root| _ = self.take_root(key, root)),
        }
    }

    /// A root beyond the follower's share is dropped, and it will send that again.
    fn take_root(&self, key: Key, root: Nonce) -> Option<()> {
        let (permit, inputs) =
            (self.links.get(&key)?.share.roots.clone().try_acquire_owned().ok()?, self.inputs.clone());
        self.node.meters.nonce_roots_taken.add(1);
        self.node.nonces.offer_counted(&[root], move |proofs| {
            let time = Time { root, delegation: *proofs.delegation(), proof: proofs.get(0) };
            let _ = inputs.send(Input::Answer(key, Box::new(time)));
            drop(permit);
        });
        Some(())
    }

    fn write(&mut self, key: Key, queued: Queued) {
        let (Queued::Frame(frame) | Queued::Epoch(frame)) = &queued;
        self.node.meters.live_bytes.add(frame.len());
        if self.links.get(&key).is_some_and(|link| link.frames.try_send(queued).is_err()) {
            self.close(key);
        }
    }

    fn close(&mut self, key: Key) {
        self.links.remove(&key);
        self.sender.close(key);
    }
}

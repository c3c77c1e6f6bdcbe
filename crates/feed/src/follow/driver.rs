//! Joins the [`Receiver`] to its links, the forest and the relay's own followers, on the live thread.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tickproof_core::{MS, NEVER, Nanos, SECOND};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;

use super::context::{Context, Done, Event};
use super::errands;
use super::link::{self, News, Outbox};
use super::rebuild::Job;
use crate::pace::{now, sleep_until};
use crate::receiver::{Fault, Output, Receiver, home};
use crate::serve::Links;
use crate::wire::{MAX_ROOTS, Parcel};

/// The least time between a relay's nonce roots. Each costs its upstream a proof of about 700 bytes.
const ROOT_GAP: Nanos = 20 * MS;
/// What links have read and the driver has not. A link stops reading when there is more.
const MAX_QUEUED_NEWS: usize = 32;

pub(super) struct Driver {
    context: Arc<Context>,
    receiver: Receiver,
    jobs: std::sync::mpsc::Sender<Job>,
    followers: Links,
    history: Handle,
    outboxes: Vec<Option<Outbox>>,
    /// The call for epochs, and its upstream.
    fetch: Option<(usize, AbortHandle)>,
    /// From when relay lists may next be swapped with each upstream.
    swap_at: Vec<Nanos>,
    /// As they last were.
    nonce_route: Option<usize>,
    followed: Option<usize>,
}

impl Driver {
    pub fn new(
        context: Arc<Context>,
        receiver: Receiver,
        jobs: std::sync::mpsc::Sender<Job>,
        followers: Links,
        history: Handle,
    ) -> Self {
        let (outboxes, swap_at) = context.sources.iter().map(|_| (None, 0)).unzip();
        let (fetch, nonce_route, followed) = Default::default();
        Self { context, receiver, jobs, followers, history, outboxes, fetch, swap_at, nonce_route, followed }
    }

    pub async fn run(mut self, mut done: mpsc::UnboundedReceiver<Done>) {
        let (node, (tell, mut inbox)) = (self.context.node.clone(), mpsc::channel(MAX_QUEUED_NEWS));
        for index in 0..self.context.sources.len() {
            tokio::spawn(link::keep(node.clone(), self.context.sources.clone(), index, tell.clone()));
        }
        let (mut lists, mut news, mut wake_at) = (node.roster.watch(), Vec::new(), 0);
        loop {
            tokio::select! {
                biased;
                Ok(()) = lists.changed() => {
                    self.take_place();
                    node.roster.signed().into_iter().map(Event::Relays).for_each(&*self.context.on_event);
                }
                Some(done) = done.recv() => self.take_done(done),
                _ = inbox.recv_many(&mut news, MAX_QUEUED_NEWS) => news.drain(..).for_each(|(from, news)| self.take_news(from, news)),
                () = node.nonces.stirred.notified() => {}
                () = sleep_until(wake_at) => {}
            }
            let roots_at = self.send_roots();
            while let Some(output) = self.receiver.poll(now()) {
                self.carry_out(output);
            }
            self.report();
            wake_at = self.receiver.poll_timeout().min(roots_at).min(now() + 100 * MS);
        }
    }

    /// The upstreams share out the list in their own order, which need not be that of the sources that stand for them.
    fn take_place(&mut self) {
        let Context { node, sources, .. } = &*self.context;
        let (place, upstreams) = (node.place().unwrap_or(node.id as u32 as usize), node.upstreams());
        let home =
            upstreams.get(home(place, upstreams.len().max(1))).filter(|_| upstreams.len() == sources.len());
        let source = home.and_then(|home| sources.iter().position(|source| source.is_at(home)));
        self.receiver.set_place(source.map_or(place, |source| place - place % sources.len() + source));
    }

    fn take_news(&mut self, from: usize, news: News) {
        match news {
            News::Linked(key, round_trip, outbox) => {
                self.outboxes[from] = Some(outbox);
                self.receiver.handle_linked(from, key, round_trip, now());
            }
            News::Frame(frame) => self.receiver.handle_frame(from, &frame, now()),
            News::Datagrams(datagrams) => {
                let now = now();
                datagrams.iter().for_each(|datagram| self.receiver.handle_datagram(from, datagram, now));
            }
            News::Closed => self.hang_up(from),
        }
    }

    fn take_done(&mut self, done: Done) {
        match done {
            Done::Rebuilt(end) => self.receiver.handle_rebuilt(end),
            Done::Upstreams => self.take_place(),
            Done::Replaced(from) => self.hang_up(from),
            Done::Stuck => self.receiver.handle_stuck(),
            Done::Fetched(from, fetched) => self.receiver.handle_fetched(from, fetched, now()),
            Done::Fork(from, fork) => self.receiver.handle_fork(from, fork, now()),
            Done::Jumped(latest) => {
                self.receiver.handle_jumped(latest.as_ref().map(|latest| latest.head), now());
                latest.into_iter().for_each(|latest| self.followers.publish(Parcel::new(latest)));
            }
        }
    }

    fn carry_out(&mut self, output: Output) {
        let context = self.context.clone();
        match output {
            Output::Transmit(to, transmit) => {
                if self.outboxes[to].as_ref().is_some_and(|outbox| !outbox.send(transmit)) {
                    self.hang_up(to);
                }
            }
            Output::Body(body) => {
                tracing::trace!(
                    epoch = body.signed().epoch().0,
                    body_us = context.delay_us(body.signed().epoch())
                );
                let _ = self.jobs.send(Job::Prepare(body.signed().clone()));
                self.followers.publish_body(body);
            }
            Output::Epoch(parcel) => {
                let epoch = parcel.signed().epoch();
                tracing::trace!(epoch = epoch.0, received_us = context.delay_us(epoch));
                context.progress.received.store(epoch.next().0, Relaxed);
                let _ = self.jobs.send(Job::Follow(parcel.signed().clone()));
                self.followers.publish(parcel);
                *context.progress.took_at.lock() = Some(now());
            }
            Output::Time(time) => context.node.nonces.answer(&time.root, time.delegation, time.proof),
            Output::Leave(from, fault) => {
                tracing::error!(upstream = context.sources[from].address(), "leaving an upstream: {fault}");
                context.node.meters.lies.add(matches!(fault, Fault::Lie(_)).into());
                context.sources[from].shun();
                self.fetch.take_if(|(source, _)| *source == from).inspect(|(_, call)| call.abort());
                self.hang_up(from);
            }
            Output::Fetch(from, range) => {
                self.fetch =
                    Some((from, self.history.spawn(errands::fetch(context, from, range)).abort_handle()));
            }
            Output::Jump { oldest, held } => {
                _ = self.history.spawn(errands::jump(context, self.jobs.clone(), oldest, held))
            }
            Output::List(from, serial) => {
                if serial != context.node.roster.serial() && now() >= self.swap_at[from] {
                    self.swap_at[from] = now() + SECOND;
                    self.history.spawn(async move { context.sources[from].swap_lists(&context.node).await });
                }
            }
        }
    }

    fn hang_up(&mut self, from: usize) {
        self.outboxes[from] = None;
        self.receiver.handle_closed(from);
    }

    /// Sends the roots that are due, and returns when more will be.
    fn send_roots(&mut self) -> Nanos {
        let node = &self.context.node;
        let roots = node.nonces.depart(now(), self.receiver.announced(), ROOT_GAP, &node.meters);
        if !roots.lost.is_empty() {
            self.receiver.distrust_nonce_route();
        }
        let route = self.receiver.nonce_route();
        let rerouted = std::mem::replace(&mut self.nonce_route, route) != route;
        let due =
            if rerouted { node.nonces.awaited() } else { roots.lost.into_iter().chain(roots.new).collect() };
        due.chunks(MAX_ROOTS).for_each(|roots| self.receiver.send_roots(roots.to_vec()));
        roots.next.unwrap_or(NEVER)
    }

    fn report(&mut self) {
        let (Context { node, sources, progress, .. }, receiver) = (&*self.context, &self.receiver);
        progress.announced.store(receiver.announced().0, Relaxed);
        node.meters.repairs.set(receiver.stats.repairs);
        node.meters.hedges.set(receiver.stats.hedges);
        node.meters.moves.set(receiver.stats.moves);
        {
            let standing = &mut *node.standing.lock();
            (standing.depth, standing.fork) = (receiver.depth(), receiver.fork());
        }
        if let Some(followed) = receiver.followed().filter(|now| self.followed.replace(*now) != Some(*now)) {
            tracing::info!(upstream = sources[followed].address(), "following");
        }
    }
}

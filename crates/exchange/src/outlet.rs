//! The node's feed server: offers signed epochs to relays.

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tickproof_core::{Digest, Epoch, Nonce};
use tickproof_feed::{Credentials, Limits, Server, Visitor};
use tickproof_forest::View;
use tokio::sync::{mpsc, watch};

use crate::files::NodeFile;

/// Nonce roots that may wait for the leader. The feed server offers a lost one again.
pub(crate) const WAITING_ROOTS: usize = 256;

pub(crate) struct Outlet {
    pub(crate) server: Server,
    /// Fetches history back from relays.
    pub(crate) visitor: Visitor,
    /// The upstreams that are relays of the operator's, and whether there are no others.
    own_upstreams: (Vec<String>, bool),
    serving: AtomicBool,
    view: Mutex<Option<Arc<View>>>,
    /// The newest view, if followers have not been told of it.
    held: Mutex<Option<Arc<View>>>,
    signed: watch::Sender<Epoch>,
}

impl Outlet {
    /// Also returns the nonce roots that relays send.
    pub(crate) fn start(file: &NodeFile, connections: usize) -> Result<(Self, mpsc::Receiver<Nonce>)> {
        let ((roots, roots_in), usual) = (mpsc::channel(WAITING_ROOTS), Limits::EXCHANGE);
        let (slots, bytes_per_s) = (file.feed_slots.unwrap_or(usual.slots), file.feed_bytes_per_s);
        let credentials = Credentials::of_member(&file.addresses.feed, &file.vault_key.0);
        let (limits, on_root) =
            (Limits { slots, bytes_per_s, connections, ..usual }, move |root| _ = roots.try_send(root));
        let visitor = Visitor { feed: *file.feed(), credentials: credentials.clone() };
        let server = Server::start(&file.feed, &file.data_dir, limits, credentials, on_root)?;
        let others = file.members.iter().filter(|(id, _)| **id != file.id);
        server.learn_list(others.map(|(_, member)| member.feed.clone()).collect());
        let (serving, view, held, signed) = Default::default();
        let own_upstreams = (file.own_upstreams(), file.own_upstreams() == file.feed.upstreams);
        Ok((Self { server, visitor, own_upstreams, serving, view, held, signed }, roots_in))
    }

    /// Tells the feed its members' addresses. The upstreams must come out as in the relays' feed file, since both sides
    /// work out each relay's home from them.
    pub(crate) fn set_members(&self, feeds: Vec<String>) {
        match &self.own_upstreams {
            (_, true) => self.server.set_members(feeds),
            (own, false) => self.server.set_upstreams([feeds, own.clone()].concat()),
        }
    }

    /// Starts to answer relays.
    pub(crate) fn listen(&self, address: &str) -> Result<()> {
        let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        self.server.listen(listener)?;
        self.serving.store(true, Ordering::Relaxed);
        Ok(())
    }

    pub(crate) fn offer(&self, view: Arc<View>) {
        self.held.lock().take();
        self.server.publish(view.clone());
        self.adopt(view);
    }

    /// Answers calls from `view`, and tells no follower of it before [`announce_held`](Self::announce_held).
    pub(crate) fn hold(&self, view: Arc<View>) {
        let mut held = self.held.lock();
        self.server.answer_from(held.insert(view.clone()).clone());
        self.adopt(view);
    }

    pub(crate) fn announce_held(&self, is_due: impl FnOnce() -> bool) {
        let mut held = self.held.lock();
        held.take_if(|_| is_due()).into_iter().for_each(|view| self.server.publish(view));
    }

    fn adopt(&self, view: Arc<View>) {
        let end = view.end();
        let _freed_after_the_lock = self.view.lock().replace(view);
        // Acknowledgements follow from this, so it comes last.
        self.signed.send_replace(end);
    }

    /// The epochs before this one are signed and on offer to relays.
    pub(crate) fn signed(&self) -> watch::Receiver<Epoch> {
        self.signed.subscribe()
    }

    /// The heads before this epoch have also left for the relays, so their trades may be acknowledged.
    pub(crate) fn announced(&self) -> Epoch {
        (*self.server.announced().borrow()).min(*self.signed.borrow())
    }

    /// Waits until that is so of `epoch`.
    pub(crate) async fn until_announced(&self, epoch: Epoch) {
        for mut end in [self.signed(), self.server.announced()] {
            end.wait_for(|end| epoch < *end).await.ok();
        }
    }

    /// What is on offer.
    pub(crate) fn view(&self) -> Option<Arc<View>> {
        self.view.lock().clone()
    }

    /// The digest of a signed head, unless its file is missing or has expired.
    pub(crate) async fn signed_head(&self, epoch: Epoch) -> Option<Digest> {
        let view = self.view().filter(|view| epoch < view.end())?;
        let read = move || Some(view.epoch(epoch).ok()?.head.head.digest(view.feed()));
        tokio::task::spawn_blocking(read).await.ok()?
    }

    pub(crate) fn is_serving(&self) -> bool {
        self.serving.load(Ordering::Relaxed)
    }

    pub(crate) fn missing_files(&self) -> u64 {
        self.server.missing_files() as u64
    }
}

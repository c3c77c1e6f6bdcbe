//! The feed as a node serves it.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::sync::Arc;

use futures_util::future::join_all;
use tickproof_core::{Epoch, FeedFile, Head, MS, Nanos, Nonce, Signer};
use tickproof_forest::{Body, PAGE_EPOCHS, SignedBody, View};
use tickproof_ops::{Background, Registry, gauge};
use tokio::sync::watch;

use crate::caller::Source;
use crate::fill::Filler;
use crate::limits::Limits;
use crate::node::Node;
use crate::pace::{now, sleep_until};
use crate::scrub;
use crate::serve::Door;
use crate::wire::credentials::{Credentials, Holder, Revocation};
use crate::wire::{Keepers, Parcel, SignedLineup, Stored};

/// The least time between an exchange node's nonce roots.
const ROOT_GAP: Nanos = 5 * MS;
/// How often an exchange node looks for roots that an election lost.
const ROOT_CHECK: Nanos = 100 * MS;
/// How often a member that has just started asks the others for the list of relays.
const LIST_CHECK: Nanos = 500 * MS;
/// A smaller body is rebuilt in less time than it takes to sign and check, so it waits for its head.
const AHEAD_BYTES: usize = 4 << 10;

/// Serves the feed until it is dropped.
pub struct Server {
    pub(crate) node: Arc<Node>,
    pub(crate) door: Arc<Door>,
    /// Carries epochs and nonces, and never waits for a disk.
    pub(crate) live: Background,
    /// Greets connections, and carries files and checkpoints.
    pub(crate) history: Background,
    /// If that gives way, this serves the calls of the operator's relays.
    _own_calls: Option<Background>,
}

impl Server {
    /// Starts an exchange node's server, which keeps the relay list in `dir`. Its credentials are
    /// [a member's](Credentials::of_member).
    ///
    /// `on_root` is handed each nonce root to commit, at most 200 new ones a second, and must not block. A
    /// root that no published epoch commits is handed over again.
    pub fn start(
        file: &FeedFile,
        dir: &Path,
        limits: Limits,
        credentials: Credentials,
        on_root: impl Fn(Nonce) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        std::fs::create_dir_all(dir)?;
        let server = Self::run(Node::new(file, dir, limits, Some(credentials)), true)?;
        let node = server.node.clone();
        node.standing.lock().depth = Some(0);
        server.live.handle().spawn(async move {
            loop {
                let end = node.view().map_or(Epoch(0), |view| view.end());
                let roots = node.nonces.depart(now(), end, ROOT_GAP, &node.meters);
                roots.new.into_iter().chain(roots.lost).for_each(&on_root);
                tokio::select! {
                    () = node.nonces.stirred.notified() => {}
                    () = sleep_until(roots.next.unwrap_or(now() + ROOT_CHECK)) => {}
                }
            }
        });
        Ok(server)
    }

    /// Starts a relay's server. A witness counts only once it has caught up and fetched its files, so trades may be waiting for
    /// its history.
    pub(crate) fn new(node: Node) -> io::Result<Self> {
        let is_own = node.credentials.as_ref().is_some_and(|it| it.certificate.holder == Holder::Operator);
        Self::run(node, !is_own)
    }

    fn run(node: Node, history_gives_way: bool) -> io::Result<Self> {
        let (node, live, history) =
            (Arc::new(node), Background::start("feed")?, Background::start("feed-history")?);
        history_gives_way.then(|| history.handle().spawn(async { give_way() }));
        let stored = node.clone();
        history.handle().spawn(async move { stored.roster.store().await });
        history.handle().spawn(scrub::run(node.clone()));
        history.handle().spawn(scrub::retry(node.clone()));
        let own_calls = history_gives_way.then(|| Background::start("feed-own-calls")).transpose()?;
        let door = Door::new(
            node.clone(),
            live.handle(),
            history.handle(),
            own_calls.as_ref().unwrap_or(&history).handle(),
        );
        Ok(Self { door, node, live, history, _own_calls: own_calls })
    }

    /// Serves whoever connects to `listener`, and sends epochs from the UDP port of the same number.
    pub fn listen(&self, listener: TcpListener) -> io::Result<()> {
        self.bind(listener.local_addr()?);
        self.door.listen(listener)
    }

    pub(crate) fn bind(&self, address: SocketAddr) {
        if let Err(error) = self.door.links.bind(address) {
            tracing::warn!(%address, %error, "no UDP port for the feed, so followers are sent epochs by TCP");
        }
    }

    /// Sends followers the body of a committed epoch that is still to be built and signed, so that they rebuild it meanwhile.
    pub fn publish_body(&self, epoch: Epoch, body: &Body, signer: &Signer) {
        *self.node.signer.lock() = Some(signer.clone());
        if body.bytes().len() >= AHEAD_BYTES && self.node.meters.followers.get() > 0 {
            let signed = SignedBody::new(&self.node.feed, epoch, body.clone(), signer);
            self.door.links.publish_body(Parcel::new(Arc::new(signed)));
        }
    }

    /// Offers the newest epoch of `view` to followers, and answers the nonces that it commits.
    pub fn publish(&self, view: Arc<View>) {
        view.latest().inspect(|signed| self.door.links.publish(Parcel::new(Arc::clone(signed))));
        self.node.set_view(view.clone());
        for root in self.node.nonces.awaited() {
            if let Some((signed, proof)) = view.latest().zip(view.time_proof(&root)) {
                self.node.nonces.answer(&root, signed.delegation, proof);
            }
        }
    }

    /// The end of the last published epoch whose head has left for the followers. No follower can hold that back.
    pub fn announced(&self) -> watch::Receiver<Epoch> {
        self.door.links.announced()
    }

    /// Answers calls from `view`, and fills in its history, without telling followers of it.
    pub fn answer_from(&self, view: Arc<View>) {
        self.node.set_view(view);
    }

    /// Fetches whatever the last published view's archive lacks: from `members`, or failing them from `relays`.
    pub fn fill(&self, members: Vec<String>, relays: Vec<String>) -> Filler {
        let [members, relays] = [(members, false), (relays, true)]
            .map(|(addresses, spare)| addresses.into_iter().map(move |address| Source::new(address, spare)));
        Filler::start(self.node.clone(), self.history.handle(), members.chain(relays).collect(), || {})
    }

    /// Asks these other members for their list of relays, until one has answered. A member with a new disk so learns that the
    /// feed is closed before it has caught up.
    pub fn learn_list(&self, members: Vec<String>) {
        let (node, sources) =
            (self.node.clone(), Vec::from_iter(members.into_iter().map(|it| Source::new(it, false))));
        self.history.handle().spawn(async move {
            while !sources.is_empty()
                && !join_all(sources.iter().map(|source| source.swap_lists(&node))).await.contains(&true)
            {
                sleep_until(now() + LIST_CHECK).await;
            }
        });
    }

    /// The machines that feed the listed relays, in the feed file's order.
    pub fn upstreams(&self) -> Vec<String> {
        self.node.upstreams()
    }

    /// Call when they change. They decide which relays are at home here, and relays learn them.
    pub fn set_upstreams(&self, upstreams: Vec<String>) {
        self.node.set_upstreams(upstreams);
    }

    /// The same for the members, if they feed only the operator's own relays. Those learn them.
    pub fn set_members(&self, members: Vec<String>) {
        *self.node.members.lock() = Some(members);
    }

    /// The relays on the newest list.
    pub fn relays(&self) -> Vec<String> {
        self.node.roster.relays()
    }

    /// Waits until they may differ from what they were at this call.
    pub fn relays_changed(&self) -> impl Future<Output = ()> + use<> {
        let mut listed = self.node.roster.watch();
        listed.mark_unchanged();
        async move { _ = listed.changed().await }
    }

    /// When the newest credentials for each address were issued, as far as this node knows.
    pub fn issues(&self) -> BTreeMap<String, u64> {
        self.node.issues.all()
    }

    /// Refuses from now on the credentials for `address` that were issued before this time.
    pub fn note_issue(&self, address: &str, issued_ms: u64) {
        self.node.issues.note_issue(address, issued_ms);
    }

    /// The same, and says whether the credentials from this time are the newest.
    pub fn is_newest_issue(&self, address: &str, issued_ms: u64) -> bool {
        self.note_issue(address, issued_ms);
        self.node.issues.is_newest_issue(address, issued_ms)
    }

    /// Says what the log has the witnesses keep. They are told under the key that signs the heads.
    pub fn set_keepers(&self, keepers: Keepers) {
        *self.node.keepers.lock() = Some(keepers);
    }

    /// Says which witnesses acknowledgements are waiting for. What those call for no longer gives way to other work.
    pub fn set_awaited(&self, witnesses: Vec<String>) {
        *self.node.awaited.lock() = witnesses;
    }

    /// Takes a list that verifies and is newer than its own.
    pub fn offer_relays(&self, list: tickproof_protocol::RelayList) {
        self.node.roster.offer(list).ok();
    }

    /// All that this node has been given.
    pub fn revocations(&self) -> Vec<Revocation> {
        self.node.roster.revocations.all()
    }

    /// Takes and stores those that are new, unless one is false.
    pub async fn offer_revocations(&self, revocations: Vec<Revocation>) -> io::Result<()> {
        self.node.roster.revocations.offer(revocations).await
    }

    /// The newest that this node has been given.
    pub fn lineup(&self) -> Option<SignedLineup> {
        self.node.roster.lineup.get()
    }

    /// Takes and stores one that is genuine and newer.
    pub async fn offer_lineup(&self, lineup: Option<SignedLineup>) {
        self.node.roster.lineup.offer(lineup).await
    }

    /// The newest genuine head that the relays at each address have shown unasked since the last call.
    pub fn take_shown_heads(&self) -> BTreeMap<String, Head> {
        std::mem::take(&mut self.node.held_by_callers.lock())
    }

    /// What each relay that has the operator's present credentials last said that it has synced, and when.
    pub fn synced(&self) -> watch::Receiver<BTreeMap<String, (std::time::Instant, Stored)>> {
        self.node.synced_by_callers.subscribe()
    }

    /// The signed list's serial, and the contents of [`RELAYS_FILE`](crate::RELAYS_FILE) for it.
    pub fn relays_file(&self) -> Option<(u64, Vec<u8>)> {
        self.node.roster.signed().map(|list| (list.serial, crate::roster::stored(&list)))
    }

    /// Replaces the warnings in this node's [`crate::Report`].
    pub fn set_warnings(&self, warnings: Vec<String>) {
        self.node.standing.lock().warnings = warnings;
    }

    /// The files that the archive lacked when it was last asked, less those fetched since.
    pub fn missing_files(&self) -> usize {
        self.node.meters.missing_files.get() as usize
    }

    /// Adds the feed's metrics to `registry`.
    pub fn register(&self, registry: &mut Registry) {
        self.node.meters.register_levels(registry);
        self.node.meters.register_serving(registry);
        let mut add = |name, help, read: fn(&Node) -> f64| {
            let node = Arc::downgrade(&self.node);
            gauge(registry, name, help, move || node.upgrade().map_or(f64::NAN, |node| read(&node)));
        };
        add("feed_epochs", "The number of the first epoch not yet held", |node| {
            node.view().map_or(0.0, |view| view.end().0 as f64)
        });
        add(
            "feed_disk_left_seconds",
            "How long the disk lasts as history grows, or +Inf if that stops first",
            |node| {
                node.view()
                    .and_then(|view| view.archive().time_to_full())
                    .map_or(f64::INFINITY, |it| it.as_secs_f64())
            },
        );
        add(
            "feed_unkept_seconds",
            "Feed time that a member or a witness may not delete, for want of the archive or a backup",
            |node| {
                let unkept = |view: Arc<View>| {
                    view.end().0.saturating_sub(view.archive().kept().page.saturating_mul(PAGE_EPOCHS))
                };
                node.view().map_or(0, unkept) as f64 * node.epoch_time().as_secs_f64()
            },
        );
        add("feed_relay_list_serial", "The serial of the relay list held", |node| {
            node.roster.serial() as f64
        });
        add("feed_depth", "Hops from the exchange, or -1 while nobody is followed", |node| {
            node.standing.lock().depth.map_or(-1.0, f64::from)
        });
        add("feed_delegation_left_seconds", "Feed time that the signing key in use may still sign", |node| {
            let left = node.newest().map(|newest| newest.0.last.0.saturating_sub(newest.epoch().0));
            left.map_or(f64::NAN, |epochs| epochs as f64 * node.epoch_time().as_secs_f64())
        });
    }
}

/// Lowers the priority of this thread and of those that it starts, so that history never keeps a core from live work.
fn give_way() {
    // Elsewhere it would apply to the whole process.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(10);
}

//! Who a caller is, and the share that it draws on.
//!
//! On the operator's machines each relay with credentials has a share of its own, so nobody else can use it up.
//! All strangers have one between them. A relay company owes other companies nothing, so there they are strangers.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;
use tickproof_core::{Digest, Nanos};
use tickproof_protocol::TokenBucket;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::queue::Queue;
use super::receipts::Receipts;
use super::room::Room;
use crate::node::Node;
use crate::pace::Pace;
use crate::receiver::home;
use crate::sender::Rank;
use crate::wire::MAX_ROOTS;
use crate::wire::credentials::{Answer, Certificate, Holder};

/// Connections of one relay: a link, its calls, and as many again that it has lost track of.
const CONNECTIONS: usize = 12;
/// Requests a second from one relay, which sends about 70.
const REQUESTS_PER_S: usize = 400;
/// How many relays' worth a share is that several have between them.
const SEVERAL: usize = 8;

pub(super) struct Gate {
    pub node: Arc<Node>,
    /// Those that hold this node's own key: an exchange's other members, or a company's relays at one site.
    kin: Arc<Share>,
    strangers: Arc<Share>,
    /// The share of each address that has shown a certificate.
    certified: Mutex<HashMap<String, Arc<Share>>>,
    /// The queues in which history takes turns, a chunk at a time: the machine's own side's, and everyone else's.
    pub turns: [Arc<Queue<()>>; 2],
    /// The queues in which anyone else's files, epochs and checkpoints are read and packed. Each holds
    /// when the next may be.
    pub reading: [Arc<Queue<Nanos>>; 3],
    pub receipts: Receipts,
    history: Handle,
}

/// A caller that has said who it is.
#[derive(Clone)]
pub(super) enum Caller {
    Kin,
    Certified(Certificate),
    Stranger,
    /// A stranger that has come through a web server, whose address says nothing about it.
    Proxied,
}

impl Caller {
    /// Whether it is run by whoever runs this node.
    pub fn is_own(&self) -> bool {
        matches!(self, Self::Kin | Self::Certified(Certificate { holder: Holder::Operator, .. }))
    }

    /// Its address, if it has the credentials of one of the operator's relays.
    pub fn own_address(&self) -> Option<&str> {
        let Self::Certified(Certificate { holder: Holder::Operator, address, .. }) = self else {
            return None;
        };
        Some(address)
    }
}

/// What one relay, or several together, may use.
pub(super) struct Share {
    pub connections: Room,
    pub requests: Pace,
    /// Unanswered nonce roots.
    pub roots: Arc<Semaphore>,
    /// Files that are in memory on their way, and likewise epochs and checkpoints, which files must not hold up.
    pub transfers: [Semaphore; 3],
    /// The bytes of each of those that have been made for it.
    pub had: [AtomicU64; 3],
    /// What a home site may catch up by without waiting for the others.
    pub catch_up: Mutex<TokenBucket>,
}

impl Share {
    fn new(relays: usize, connections: usize) -> Arc<Self> {
        Arc::new(Self {
            connections: Room::new(connections),
            requests: Pace::new((relays * REQUESTS_PER_S) as u64),
            roots: Arc::new(Semaphore::new(relays * 3 * MAX_ROOTS)),
            transfers: [(); 3].map(|()| Semaphore::new(relays.div_ceil(3))),
            had: Default::default(),
            catch_up: Mutex::default(),
        })
    }
}

impl Gate {
    pub fn new(node: Arc<Node>, live: &Handle, history: &Handle) -> Self {
        let [kin, strangers] = [SEVERAL * CONNECTIONS, node.limits.connections / 2]
            .map(|connections| Share::new(SEVERAL, connections));
        let (certified, turns, reading) = Default::default();
        let receipts = Receipts { node: node.clone(), live: live.clone() };
        Self { node, kin, strangers, certified, turns, reading, receipts, history: history.clone() }
    }

    /// Whose threads read and pack for `caller`. The history's may give way to all other work, which a witness cannot
    /// afford while trades wait for it. So its calls then keep to the runtime that serves them.
    pub fn readers(&self, caller: &Caller) -> Handle {
        let is_awaited = |address| self.node.awaited.lock().iter().any(|it| it == address);
        if caller.own_address().is_some_and(is_awaited) { Handle::current() } else { self.history.clone() }
    }

    /// Whether `answer` is to `challenge`, and for this node, which was reached at the socket address `local`.
    pub fn is_answered(&self, answer: &Answer, challenge: &Digest, local: SocketAddr) -> bool {
        let local = SocketAddr::new(local.ip().to_canonical(), local.port()).to_string();
        let [dialled, reached] = &answer.server;
        (Some(&**dialled) == self.node.address() || *reached == local) && answer.verify(challenge).is_ok()
    }

    /// Who holds the key of this certificate.
    pub fn identify(&self, certificate: &Certificate) -> Caller {
        let Some(own) = self.node.credentials.as_ref().map(|own| &own.certificate) else {
            return Caller::Stranger;
        };
        if certificate.key == own.key {
            Caller::Kin
        } else if own.holder == Holder::Operator && certificate.verify(&self.node.feed).is_ok() {
            self.certified
                .lock()
                .entry(certificate.address.clone())
                .or_insert_with(|| Share::new(1, CONNECTIONS));
            self.node.issues.note(certificate);
            Caller::Certified(certificate.clone())
        } else {
            Caller::Stranger
        }
    }

    /// What `caller` is owed under the relay list and the certificates seen so far.
    pub fn standing(&self, caller: &Caller) -> (Rank, Arc<Share>) {
        let certified = |certificate: &Certificate| {
            let share = self.certified.lock().get(&certificate.address)?.clone();
            let is_home = |place| {
                let upstreams = self.node.upstreams();
                !upstreams.is_empty()
                    && Some(&*upstreams[home(place, upstreams.len())]) == self.node.address()
            };
            let is_home = certificate.holder == Holder::Operator
                || is_home(self.node.roster.place(&certificate.address)?);
            self.node
                .issues
                .is_newest(certificate)
                .then_some((if is_home { Rank::Home } else { Rank::Listed }, share))
        };
        match caller {
            Caller::Kin => Some((Rank::Home, self.kin.clone())),
            Caller::Certified(certificate) => certified(certificate),
            Caller::Stranger | Caller::Proxied => None,
        }
        .unwrap_or_else(|| (Rank::Stranger, self.strangers.clone()))
    }
}

#[test]
fn only_an_awaited_witness_is_read_for_away_from_the_historys_threads() {
    use tickproof_core::{Feed, FeedFile, RootKey};
    use tickproof_ops::Background;

    let (root, dir) = (RootKey::new(&[1; 32]), tempfile::tempdir().unwrap());
    let feed = Feed { id: Digest::default(), root_key: root.public(), genesis_ns: 0, epoch_ns: 1 };
    let node = Arc::new(Node::new(
        &FeedFile::new(feed, Vec::new(), Vec::new()),
        dir.path(),
        crate::Limits::EXCHANGE,
        None,
    ));
    let [own, history] = ["own", "history"].map(|name| Background::start(name).unwrap());
    let (gate, _entered) = (Gate::new(node.clone(), own.handle(), history.handle()), own.handle().enter());
    let reader = |address, holder| {
        let caller =
            Caller::Certified(crate::Credentials::issue(&feed, &root, address, holder, 1).certificate);
        let (told, name) = std::sync::mpsc::channel();
        gate.readers(&caller)
            .spawn_blocking(move || told.send(std::thread::current().name().map(String::from)));
        name.recv().unwrap().unwrap()
    };
    *node.awaited.lock() = vec!["a:1".into()];
    let readers =
        [reader("a:1", Holder::Operator), reader("b:1", Holder::Operator), reader("a:1", Holder::Company)];
    assert_eq!(readers, ["own", "history", "history"]);
}

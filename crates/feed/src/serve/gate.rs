//! Who a caller is, and the share that it draws on.
//!
//! On the operator's machines each relay with credentials has a share of its own, so nobody else can use it up.
//! All strangers have one between them. A relay company owes other companies nothing, so there they are strangers.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tickproof_core::Digest;
use tokio::sync::Semaphore;

use super::room::Room;
use crate::credentials::{Answer, Certificate, Holder};
use crate::node::Node;
use crate::pace::Pace;
use crate::receiver::home;
use crate::sender::Rank;
use crate::wire::MAX_ROOTS;

/// Connections of one relay: a link, its calls, and as many again that it has lost track of.
const CONNECTIONS: usize = 12;
/// Requests a second from one relay, which sends about 70.
const REQUESTS_PER_S: usize = 400;
/// How many relays' worth a share is that several have between them.
const SEVERAL: usize = 8;

pub(super) struct Gate {
    node: Arc<Node>,
    /// Those that hold this node's own key: an exchange's other members, or a company's relays at one site.
    kin: Arc<Share>,
    strangers: Arc<Share>,
    /// The latest certificate seen for each address that was ever listed, and that relay's share.
    certified: Mutex<HashMap<String, (u64, Arc<Share>)>>,
}

/// A caller that has said who it is.
#[derive(Clone)]
pub(super) enum Caller {
    Kin,
    Certified(Certificate),
    Stranger,
}

/// What one relay, or several together, may use.
pub(super) struct Share {
    pub connections: Room,
    pub requests: Pace,
    /// Unanswered nonce roots.
    pub roots: Arc<Semaphore>,
    /// Files that are in memory on their way, and likewise epochs and checkpoints, which files must not hold up.
    pub transfers: [Semaphore; 2],
    /// History takes turns in this queue, a chunk at a time.
    pub queue: Arc<tokio::sync::Mutex<()>>,
    pub history: Pace,
}

impl Share {
    fn new(
        relays: usize,
        connections: usize,
        bytes_per_s: u64,
        queue: Arc<tokio::sync::Mutex<()>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            connections: Room::new(connections),
            requests: Pace::new((relays * REQUESTS_PER_S) as u64),
            roots: Arc::new(Semaphore::new(relays * 3 * MAX_ROOTS)),
            transfers: [(); 2].map(|()| Semaphore::new(relays.div_ceil(3))),
            queue,
            history: Pace::new(bytes_per_s),
        })
    }
}

impl Gate {
    pub fn new(node: Arc<Node>) -> Self {
        let (connections, line) = (node.limits.connections / 2, node.limits.bytes_per_s);
        let kin = Share::new(SEVERAL, SEVERAL * CONNECTIONS, line, Arc::default());
        let strangers = Share::new(SEVERAL, connections, line / 4, Arc::default());
        Self { node, kin, strangers, certified: Mutex::default() }
    }

    /// Who made `answer` to `challenge`, on a connection to the socket address `local`.
    pub fn identify(&self, answer: Answer, challenge: &Digest, local: SocketAddr) -> Caller {
        let Some(own) = self.node.credentials.as_ref().map(|own| &own.certificate) else {
            return Caller::Stranger;
        };
        let local = SocketAddr::new(local.ip().to_canonical(), local.port()).to_string();
        let ([dialled, reached], certificate) = (&answer.server, &answer.certificate);
        if (*dialled != own.address && *reached != local) || answer.verify(challenge).is_err() {
            Caller::Stranger
        } else if certificate.key == own.key {
            Caller::Kin
        } else if own.holder == Holder::Operator && certificate.verify(&self.node.feed).is_ok() {
            let new = || {
                (0, Share::new(1, CONNECTIONS, self.node.limits.bytes_per_s, self.strangers.queue.clone()))
            };
            let mut certified = self.certified.lock();
            let (latest, _) = certified.entry(certificate.address.clone()).or_insert_with(new);
            *latest = certificate.issued_ms.max(*latest);
            Caller::Certified(answer.certificate)
        } else {
            Caller::Stranger
        }
    }

    /// What `caller` is owed under the relay list and the certificates seen so far.
    pub fn standing(&self, caller: &Caller) -> (Rank, Arc<Share>) {
        let certified = |certificate: &Certificate| {
            let (latest, share) = self.certified.lock().get(&certificate.address)?.clone();
            let is_home = |place| {
                let upstreams = &self.node.upstreams;
                !upstreams.is_empty()
                    && Some(&*upstreams[home(place, upstreams.len())]) == self.node.address()
            };
            let is_home = certificate.holder == Holder::Operator
                || is_home(self.node.roster.place(&certificate.address)?);
            (latest == certificate.issued_ms)
                .then_some((if is_home { Rank::Home } else { Rank::Listed }, share))
        };
        match caller {
            Caller::Kin => Some((Rank::Home, self.kin.clone())),
            Caller::Certified(certificate) => certified(certificate),
            Caller::Stranger => None,
        }
        .unwrap_or_else(|| (Rank::Stranger, self.strangers.clone()))
    }
}

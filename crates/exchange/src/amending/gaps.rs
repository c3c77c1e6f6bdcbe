//! Tells a history file that is on its way from one that nobody has, for which a request would wait in vain.

use std::future::ready;
use std::time::{Duration, Instant};

use tickproof_forest::Unavailable;
use tokio::time::timeout;

use crate::holding::{Holding, seek};
use crate::peer::Service;
use crate::shared::Shared;

/// How long the relays have to supply any missing file, before the members are asked whether they have it.
const RELAYS_TIME: Duration = Duration::from_secs(10);

/// How long the members then have to answer.
const MEMBERS_TIME: Duration = Duration::from_secs(2);

/// How many files this node lacks, and since when.
#[derive(Default)]
pub(super) struct Awaited(Option<(u64, Instant)>);

impl Awaited {
    pub(super) async fn is_in_gap(&mut self, shared: &Shared, missing: Unavailable) -> bool {
        let Unavailable::Missing(id) = missing else { return false };
        let lacked = shared.outlet.missing_files();
        self.0.take_if(|(earlier, _)| *earlier != lacked);
        if self.0.get_or_insert((lacked, Instant::now())).1.elapsed() < RELAYS_TIME {
            return false;
        }
        self.0 = None;
        let members = shared.consensus.members().borrow().clone();
        let others =
            members.addresses.iter().filter(|(id, _)| **id != shared.id && members.voters.contains(id));
        let mut peers =
            Vec::from_iter(others.map(|(id, member)| shared.dialer.peer(*id, member, Service::Gaps)));
        let held = timeout(MEMBERS_TIME, seek(&mut peers, id, |_| ready(Ok(())))).await;
        matches!(held, Ok(Ok(Holding::Lacks | Holding::Expired)))
    }
}

//! Changes the signing key. Serials only rise, although a restored exchange has forgotten the later ones.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tickproof_core::{Epoch, Timeline};
use tokio::time::{Instant, sleep};

use crate::admin::{NOT_YET, NodeStatus, Order};
use crate::files::{self, NodeFile, OperatorFile};
use crate::host::{Host, RealHost};
use crate::init::DEFAULT_KEY_LIFE;
use crate::operator::Operator;
use crate::orders::POLL;
use crate::vault::{Vault, WrappedKey};

/// How long a new key waits for an exchange that is still hearing its relays or fetching their history.
const RECOVERY_TIME: Duration = Duration::from_secs(30);

impl Operator {
    /// Switches all nodes, between two epochs, to a new signing key that lasts for `life`. Returns its serial. It fails
    /// while a relay may hold signed history that the exchange lacks, since the new key would give that up.
    pub async fn rotate_key(&self, life: Duration) -> Result<u32> {
        let (deadline, mut made) = (Instant::now() + RECOVERY_TIME, None);
        loop {
            let (_, status) = self.wait_for_leader().await?;
            // A restored exchange may yet take the later timeline back, and a serial that skips it cannot be unmade.
            let recorded = files::read_toml::<OperatorFile>(&self.path)?.key_serial;
            if let Some(reason) =
                status.waiting.as_ref().filter(|_| status.next_epoch <= status.key_last_epoch)
                && Timeline::of(recorded) > Timeline::of(status.key_serial)
            {
                ensure!(Instant::now() < deadline, "{NOT_YET}: {reason}");
                sleep(POLL).await;
                continue;
            }
            // No serial is given to two keys.
            let (serial, key) = match made.take().filter(|(serial, _)| *serial >= status.unused_key_serial) {
                Some(made) => made,
                None => self.make_key(&status, Purpose::Rotation, Epoch(status.next_epoch), life).await?,
            };
            match self.tell_leader(&Order::Rotate(key.clone())).await {
                Err(error) if error.to_string().starts_with(NOT_YET) && Instant::now() < deadline => {}
                outcome => return outcome.map(|_| serial),
            }
            made = Some((serial, key));
            sleep(POLL).await;
        }
    }

    /// Fails if a node would stop at the present key. A leader of the release before hangs up, and has no such key.
    pub(crate) async fn check_opens_key(&self, node: &NodeFile) -> Result<()> {
        let (_, leader) = self.wait_for_leader().await?;
        let keys = self.ask_each::<Option<WrappedKey>>(&Order::WrappedKey, |id| id == leader.id).await;
        keys.iter().flatten().try_for_each(|key| key.signer(&Vault::of(node)).map(drop))
    }

    /// Records that two histories were signed in this timeline. No branch is true of both, so the next timeline counts as
    /// used, and a recovery tells every subscriber.
    pub(crate) fn note_fork(&self, timeline: Timeline) -> Result<()> {
        let next = timeline.next_serial().context("the keys' serials have run out")?;
        self.edit_operator_file(|file| file.key_serial = next.max(file.key_serial))
    }

    /// Makes the key of a timeline that starts at `first`. Some relay has shown the serial `seen`.
    pub(crate) async fn make_timeline_key(
        &self,
        leader: &NodeStatus,
        first: Epoch,
        seen: u32,
    ) -> Result<(u32, WrappedKey)> {
        self.edit_operator_file(|file| file.key_serial = seen.max(file.key_serial))?;
        self.make_key(leader, Purpose::Recovery, first, DEFAULT_KEY_LIFE).await
    }

    /// Makes a key with a serial that is later than any known, and records that before the key can be used.
    async fn make_key(
        &self,
        leader: &NodeStatus,
        purpose: Purpose,
        first: Epoch,
        life: Duration,
    ) -> Result<(u32, WrappedKey)> {
        let under = self.keys_to_wrap_under(leader).await?;
        let known = self.feed_file().map_or(0, |feed| feed.lowest_serial).max(leader.unused_key_serial - 1);
        let serial = self.edit_operator_file(|file| {
            file.key_serial = next_serial(purpose, leader.key_serial, known.max(file.key_serial))?;
            Some(file.key_serial)
        })?;
        let serial = serial.context("the keys' serials have run out")?;
        // A feed that moves tells the time better than this machine does.
        let own_ns = if leader.waiting.is_some() { RealHost.wall_ns() } else { 0 };
        let now_ns = own_ns.max(self.feed().start_ns(first));
        Ok((serial, self.file.new_signing_key(serial, first, now_ns, life, &under)))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Rotation,
    Recovery,
}

/// The serial after the `present` one, if none above `highest` has been used.
///
/// Subscribers take all keys of a timeline for one history, and its first key for a branch of the timeline just before. So
/// only a recovery gets a first serial, and a timeline is left out if the one before it is not the present history's.
fn next_serial(purpose: Purpose, present: u32, highest: u32) -> Option<u32> {
    let next_timeline = Timeline::of(highest).next_serial()?;
    let serial = match purpose {
        _ if Timeline::of(highest) != Timeline::of(present) => Timeline::of(next_timeline).next_serial()?,
        Purpose::Recovery => next_timeline,
        Purpose::Rotation => highest + 1,
    };
    Some(serial + u32::from(purpose == Purpose::Rotation && serial.is_multiple_of(Timeline::SERIALS)))
}

#[test]
fn a_serial_never_passes_for_a_branch_or_a_history_that_it_is_not() {
    let both =
        |present, highest| [Purpose::Rotation, Purpose::Recovery].map(|it| next_serial(it, present, highest));
    assert_eq!(both(1, 3), [Some(4), Some(1024)]);
    assert_eq!(both(1023, 1023), [Some(1025), Some(1024)]);
    assert_eq!(both(1024, 1024), [Some(1025), Some(2048)]);
    assert_eq!(both(1, 1024), [Some(3073), Some(3072)]);
    assert_eq!(both(1, u32::MAX), [None, None]);
}

//! Changes the signing key. Serials only rise, although a restored exchange has forgotten the later ones.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tickproof_core::{Epoch, Timeline};
use tokio::time::{Instant, sleep};

use crate::admin::{NodeStatus, Order};
use crate::files::{self, NodeFile, OperatorFile};
use crate::host::{Host, RealHost};
use crate::init::DEFAULT_KEY_LIFE;
use crate::member::NodeId;
use crate::operator::Operator;
use crate::orders::POLL;
use crate::recovery::plan::Opening;
use crate::refusal::Cause;
use crate::vault::{Secret, Vault, WrappedKey};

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
                ensure!(Instant::now() < deadline, Cause::KeyNotYet.and(format!(": {reason}")));
                sleep(POLL).await;
                continue;
            }
            // No serial is given to two keys.
            let (serial, key) = match made.take().filter(|(serial, _)| *serial >= status.unused_key_serial) {
                Some(made) => made,
                None => {
                    let (under, first) = (
                        self.keys_to_wrap_under(&status, Purpose::Rotation).await?,
                        Epoch(status.next_epoch),
                    );
                    let key = self.edit_operator_file(|file| {
                        self.make_key(file, &status, Purpose::Rotation, first, life, &under)
                    })??;
                    (key.delegation()?.serial, key)
                }
            };
            match self.tell_leader(&Order::Rotate(key.clone())).await {
                Err(error) if Cause::of(&error) == Some(Cause::KeyNotYet) && Instant::now() < deadline => {}
                outcome => return outcome.map(|_| serial),
            }
            made = Some((serial, key));
            sleep(POLL).await;
        }
    }

    /// Fails if a node would stop at the present key.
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

    /// The first key of a timeline. Some relay has shown the serial `seen`.
    ///
    /// A serial that is made in vain makes every subscriber prove its windows anew. So this prefers a key that was made
    /// for this very recovery. That of another may have signed a history that a second restore has lost.
    pub(crate) async fn timeline_key(
        &self,
        leader: &NodeStatus,
        opening: Opening,
        seen: u32,
    ) -> Result<TimelineKey> {
        if opening.has_forked {
            self.note_fork(Timeline::of(leader.key_serial))?;
        }
        let (under, replaced) =
            (self.keys_to_wrap_under(leader, Purpose::Recovery).await?, self.replaced_members(leader)?);
        let fits = |made: &TimelineKey| {
            made.opening == opening
                && made.replaced == replaced
                && made
                    .key
                    .delegation()
                    .is_ok_and(|it| it.serial > seen && it.serial >= leader.unused_key_serial)
        };
        self.edit_operator_file(|file| {
            let stored = postcard::from_bytes::<TimelineKey>(&file.timeline_key).ok();
            if let Some(made) = stored.filter(fits) {
                return Ok(made);
            }
            file.key_serial = seen.max(file.key_serial);
            let key =
                self.make_key(file, leader, Purpose::Recovery, opening.first, DEFAULT_KEY_LIFE, &under)?;
            let made = TimelineKey { opening, replaced: replaced.clone(), key };
            file.timeline_key = postcard::to_stdvec(&made)?;
            Ok(made)
        })?
    }

    /// Drops the stored key once the exchange signs, since a rollback could bring its recovery back.
    pub(crate) fn forget_timeline_key(&self) -> Result<()> {
        if files::read_toml::<OperatorFile>(&self.path)?.timeline_key.is_empty() {
            return Ok(());
        }
        self.edit_operator_file(|file| file.timeline_key.clear())
    }

    /// Makes a key with a serial that is later than any known. The caller stores `file` before the key can be used.
    fn make_key(
        &self,
        file: &mut OperatorFile,
        leader: &NodeStatus,
        purpose: Purpose,
        first: Epoch,
        life: Duration,
        under: &[Secret],
    ) -> Result<WrappedKey> {
        let known = self.feed_file().map_or(0, |feed| feed.lowest_serial).max(leader.unused_key_serial - 1);
        let serial = next_serial(purpose, leader.key_serial, known.max(file.key_serial));
        file.key_serial = serial.context("the keys' serials have run out")?;
        // A feed that moves tells the time better than this machine does.
        let own_ns = if leader.waiting.is_some() { RealHost.wall_ns() } else { 0 };
        let now_ns = own_ns.max(self.feed().start_ns(first));
        Ok(self.file.new_signing_key(file.key_serial, first, now_ns, life, under))
    }
}

/// The first key of a timeline, and what it was made for.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TimelineKey {
    opening: Opening,
    /// The members that cannot open it.
    pub(crate) replaced: BTreeSet<NodeId>,
    pub(crate) key: WrappedKey,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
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

//! Changes the signing key. Serials only rise, although a restored exchange has forgotten the later ones.

use std::time::Duration;

use anyhow::Result;
use tickproof_core::Epoch;
use tokio::time::{Instant, sleep};

use crate::admin::{NOT_YET, NodeStatus, Order};
use crate::files::NodeFile;
use crate::host::{Host, RealHost};
use crate::operator::Operator;
use crate::orders::POLL;
use crate::vault::{Secret, Vault, WrappedKey};

/// How long a new key waits for an exchange that is still hearing its relays or fetching their history.
const RECOVERY_TIME: Duration = Duration::from_secs(30);

impl Operator {
    /// Switches all nodes, between two epochs, to a new signing key that lasts for `life`. Returns its serial. It fails
    /// while a relay may hold signed history that the exchange lacks, since the new key would give that up.
    pub async fn rotate_key(&self, life: Duration) -> Result<u32> {
        self.rotate(life, Order::Rotate).await
    }

    /// The same, even if a relay has shown history that the exchange cannot take back. Its trades are then lost.
    pub async fn rotate_key_giving_up_other_history(&self, life: Duration) -> Result<u32> {
        self.rotate(life, Order::RotateGivingUp).await
    }

    async fn rotate(&self, life: Duration, order: fn(WrappedKey) -> Order) -> Result<u32> {
        let (deadline, mut made) = (Instant::now() + RECOVERY_TIME, None);
        loop {
            let (_, status) = self.wait_for_leader().await?;
            // No serial is given to two keys.
            let (serial, key) = match made.take().filter(|(serial, _)| *serial >= status.unused_key_serial) {
                Some(made) => made,
                None => self.make_key(&status, life, &self.keys_to_wrap_under(&status).await?)?,
            };
            match self.tell_leader(&order(key.clone())).await {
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

    /// Makes a key with a serial that is later than any known, and records that before the key can be used.
    fn make_key(&self, leader: &NodeStatus, life: Duration, under: &[Secret]) -> Result<(u32, WrappedKey)> {
        let retired = self.feed_file().map_or(0, |feed| feed.lowest_serial);
        let serial = self.edit_operator_file(|file| {
            file.key_serial = leader.unused_key_serial.max(file.key_serial.max(retired) + 1);
            file.key_serial
        })?;
        // A feed that moves tells the time better than this machine does.
        let first = Epoch(leader.next_epoch);
        let own_ns = if leader.waiting.is_some() { RealHost.wall_ns() } else { 0 };
        let now_ns = own_ns.max(self.feed().start_ns(first));
        Ok((serial, self.file.new_signing_key(serial, first, now_ns, life, under)))
    }
}

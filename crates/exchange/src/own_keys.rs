//! Decides who can open a new signing key. A member that has been replaced never can, whatever the exchange remembers.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};

use crate::admin::{NodeStatus, Order};
use crate::files::{self, NodeFile, OperatorFile};
use crate::keys::Purpose;
use crate::member::{Member, NodeId};
use crate::operator::Operator;
use crate::vault::{Secret, Vault};

impl Operator {
    /// The keys under which a new signing key is to be [wrapped](crate::vault).
    ///
    /// A node stops at a signing key that it cannot open. So this fails if a present member's own key is unknown. A
    /// replaced member that a restore has brought back does stop, and this fails unless the others are a majority.
    pub(crate) async fn keys_to_wrap_under(
        &self,
        leader: &NodeStatus,
        purpose: Purpose,
    ) -> Result<Vec<Secret>> {
        let file: OperatorFile = files::read_toml(&self.path)?;
        let replaced = replaced(&file, leader)?;
        if replaced.is_empty() {
            return Ok(vec![file.vault_key]);
        }
        let returned =
            Vec::from_iter(leader.voters.intersection(&replaced).map(|id| format!("exchange-{id}")));
        ensure!(
            2 * returned.len() < leader.voters.len(),
            "the key was not changed, since a replaced member gets no new one, and there is no majority without {}. \
             Repeat `tickproof members replace`, or restore the present members in place of the replaced",
            returned.join(" and ")
        );
        // A recovery cannot wait, and the order may be among the entries that were lost.
        if let Some(id) =
            self.unfinished_replacements(leader)?.first().filter(|_| purpose == Purpose::Rotation)
        {
            bail!(
                "the key was not changed, since the replacement of exchange-{id} is unfinished, and that member would \
                 stop at a new key. Finish `tickproof members replace` first"
            );
        }

        let mut present = file.members.clone();
        present.extend(leader.members.clone());
        present.retain(|id, _| !replaced.contains(id));
        let mut keys = Vec::new();
        for (id, member) in &present {
            let key = match file.own_keys.get(id) {
                Some(key) => Some(key.clone()),
                None => self.record_own_key(*id, member).await?,
            };
            keys.push(key.with_context(|| {
                format!(
                    "the key was not changed, since operator.toml does not have the own key of exchange-{id}, and that \
                     node does not tell it. Start or upgrade the node, or copy its node.toml to {}, and repeat this",
                    files::node_dir(&self.dir(), *id).display()
                )
            })?);
        }
        for name in returned {
            tracing::warn!(
                "{name} was replaced, so it stops at the new key: repeat `tickproof members replace`"
            );
        }
        let unused =
            present.keys().chain(&replaced).map(|id| id + 1).fold(leader.unused_node_id, NodeId::max);
        keys.push(Secret::heir(&file.root_key, unused));
        Ok(keys)
    }

    /// The nodes that get no new key.
    pub(crate) fn replaced_members(&self, leader: &NodeStatus) -> Result<BTreeSet<NodeId>> {
        replaced(&files::read_toml(&self.path)?, leader)
    }

    /// Learns a node's own key and writes it into `operator.toml`. It asks the node, and failing that reads the node's
    /// file in the operator's folder.
    pub(crate) async fn record_own_key(&self, id: NodeId, member: &Member) -> Result<Option<Secret>> {
        // Its certificate says who answers. A node that was broken into could claim any number.
        let told = self.link_to(id, &member.address).ask::<(NodeId, Secret)>(&Order::OwnKey).await;
        let stored = || {
            let node = NodeFile::load(&files::node_dir(&self.dir(), id).join("node.toml")).ok()?;
            let is_same =
                node.feed() == self.feed() && node.id == id && node.addresses.address == member.address;
            is_same.then(|| Vault::of(&node).own)
        };
        let Some(key) = told.ok().map(|(_, key)| key).or_else(stored) else { return Ok(None) };
        self.edit_operator_file(|file| file.own_keys.insert(id, key.clone()))?;
        Ok(Some(key))
    }
}

/// The numbers that are out of use for good, by the leader's knowledge or the operator's. Either may be the older.
fn replaced(file: &OperatorFile, leader: &NodeStatus) -> Result<BTreeSet<NodeId>> {
    let mut replaced = file.replaced.clone();
    let is_named = |id| leader.members.contains_key(&id) || file.members.contains_key(&id);
    replaced.extend((0..leader.unused_node_id).filter(|id| leader.retired.contains(id) || !is_named(*id)));
    // Files of earlier releases show a replacement only by the number that their members lack.
    let newest = file.members.keys().copied().max().unwrap_or(0);
    for id in (0..newest).filter(|id| !file.members.contains_key(id) && !file.own_keys.contains_key(id)) {
        ensure!(
            !replaced.insert(id) || !leader.voters.contains(&newest),
            "the key was not changed, since exchange-{id} is a member, and not in operator.toml. Use the newest copy \
             of that file, or repeat `tickproof members replace`"
        );
    }
    Ok(replaced)
}

//! Issues and voids relays' credentials. Of all that were issued for one address, only the newest count.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use tickproof_feed::wire::endpoint;
use tickproof_feed::{Credentials, Holder, show_credentials};

use crate::files::{self, OperatorFile};
use crate::host::{Host, RealHost};
use crate::operator::Operator;

impl Operator {
    /// Writes new credentials for the relay at `address` to `path`. They replace any that it had, also after a restore.
    pub fn issue_credentials(&self, address: &str, holder: Holder, path: &Path) -> Result<()> {
        files::check_creatable(path)?;
        if holder == Holder::Operator {
            self.edit_operator_file(|file| _ = file.expected_relays.insert(endpoint(address).into()))?;
        }
        self.record_issue(address)?;
        self.file.write_relay(address, holder, path)
    }

    /// The endpoints of the witnesses, and of the other relays to which this folder has given the operator's credentials.
    pub fn own_relays(&self) -> Result<BTreeSet<String>> {
        let (file, witnesses): (OperatorFile, _) =
            (files::read_toml(&self.path)?, self.recorded_witnesses()?.all());
        let all = witnesses.into_iter().chain(file.expected_relays).chain(self.feed_file()?.upstreams);
        Ok(all.map(|address| endpoint(&address).into()).collect())
    }

    /// Replaces the credentials of one that is no witness with some that nobody gets.
    pub async fn remove_own_relay(&self, address: &str) -> Result<()> {
        let running = self.status().await.into_iter().filter_map(|(_, status)| Some(status.ok()?.witnesses));
        let witnesses = running.chain([self.recorded_witnesses()?]).max_by_key(|it| it.changed_ms);
        ensure!(
            !witnesses.is_some_and(|it| it.contains(address)),
            "{address} is a witness, so it keeps its credentials until `tickproof witnesses remove`"
        );
        self.edit_operator_file(|file| _ = file.expected_relays.remove(endpoint(address)))?;
        self.record_issue(address)?;
        self.announce_credentials(&self.file.relay_credentials(address, Holder::Company)?).await
    }

    /// Call it just before credentials are made. A recovery refuses those from before this time.
    pub(crate) fn record_issue(&self, address: &str) -> Result<()> {
        let now_ms = RealHost.wall_ns() / 1_000_000;
        self.edit_operator_file(|file| _ = file.issued_ms.insert(endpoint(address).into(), now_ms))
    }

    /// Shows new credentials to every node that feeds relays, which then refuses those that they replace.
    pub async fn announce_credentials(&self, credentials: &Credentials) -> Result<()> {
        let members = self.members().values().map(|member| member.feed.clone());
        let file = self.feed_file()?;
        // On a closed feed, replaced credentials must not get trades from a witness either.
        let own = if file.closed.is_some() { self.own_relays()? } else { BTreeSet::new() };
        let own = own.into_iter().filter(|relay| relay != credentials.address());
        let nodes = BTreeSet::from_iter(members.chain(file.upstreams).chain(own));
        let show = async |node: &String| {
            if let Err(error) = show_credentials(self.feed(), node, credentials).await {
                tracing::warn!("{node} takes any earlier credentials until it is shown newer ones: {error}");
            }
        };
        join_all(nodes.iter().map(show)).await;
        Ok(())
    }
}

//! Adds to the folder of an earlier release what that release did not write.

use std::path::Path;

use anyhow::Result;
use tickproof_exchange::{NodeFile, Operator};
use tickproof_feed::Holder;

use super::spec::credentials_path;
use super::{Layout, Ports};

/// Each step may be repeated, so an interrupted start leaves nothing half done.
pub(super) fn complete(
    dir: &Path,
    layout: &mut Layout,
    ports: &mut Ports,
    operator: &Operator,
) -> Result<()> {
    if layout.topology.witnesses.is_none() {
        let taken = layout.topology.relays.len() + 2 * layout.topology.exchange.len();
        let address = match layout.base_port {
            Some(base) => Ports::new(Some(base.saturating_add(taken as u16))).take()?,
            None => ports.take()?,
        };
        layout.topology.witnesses = Some(vec![address]);
        layout.save(dir)?;
    }
    let relays = layout.topology.relays.iter().enumerate();
    let relays = relays.map(|(number, address)| (format!("relay-{number}"), address, Holder::Company));
    let witnesses = layout.witnesses().into_iter().map(|(name, address)| (name, address, Holder::Operator));
    for (name, address, holder) in relays.chain(witnesses) {
        let path = credentials_path(dir, &name);
        if !path.exists() {
            operator.issue_credentials(address, holder, &path)?;
        }
    }
    let witnesses = Vec::from_iter(layout.witnesses().into_iter().map(|(_, address)| address.clone()));
    (0..layout.topology.exchange.len()).try_for_each(|id| {
        NodeFile::supply_witnesses(&dir.join(format!("exchange-{id}/node.toml")), &witnesses)
    })
}

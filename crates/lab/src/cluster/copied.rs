//! Reopens a copy of a cluster's folder. Its members cannot tell that from a restore, and so wait for the operator.

use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use tickproof_exchange::RecoverOptions;
use tokio::time::timeout;

use super::{Cluster, READY_TIMEOUT, probe};
use crate::threads::joined;

/// The publisher whose file `init` writes.
const FIRST: &str = "first";

impl Cluster {
    pub(super) fn recover_if_copied(&self) -> Result<()> {
        let reasons = self.wait_for("the exchange is not ready", || {
            let reason = |(address, status): (String, Result<tickproof_exchange::NodeStatus>)| {
                let status = status.with_context(|| address.clone())?;
                ensure!(status.serving, "{address}: {}", status.waiting.unwrap_or_default());
                Ok(status.waiting.unwrap_or_default())
            };
            let is_ours =
                |(address, _): &(String, _)| self.nodes().iter().any(|node| node.address == *address);
            probe::exchange(&self.operator)?
                .into_iter()
                .filter(is_ours)
                .map(reason)
                .collect::<Result<Vec<_>>>()
        })?;
        if !reasons.iter().any(|reason| reason.contains("`tickproof recover`")) {
            return Ok(());
        }
        // The caller may be on a runtime of its own.
        let recover =
            || tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(self.recover());
        thread::scope(|scope| joined(scope.spawn(recover)))
    }

    async fn recover(&self) -> Result<()> {
        let (options, mut reason) = (RecoverOptions::default(), String::new());
        let recovered =
            timeout(READY_TIMEOUT, self.operator.recover(&options, |why| reason = why.into())).await;
        let recovered = recovered.with_context(|| format!("the exchange has not recovered: {reason}"))??;
        for name in recovered.into_iter().flat_map(|recovered| recovered.revoked) {
            if name == FIRST {
                fs::remove_file(self.publisher_path()).ok();
                self.operator.add_publisher(FIRST, &self.publisher_path()).await?;
            } else {
                tracing::warn!(
                    "this folder is a copy, so publisher {name} needs `tickproof publishers add` again"
                );
            }
        }
        Ok(())
    }
}

//! `tickproof members`

use std::num::ParseIntError;

use anyhow::Result;
use tickproof_exchange::{NodeAddresses, NodeId};

use crate::operator_file::OperatorFile;

/// Replace an exchange node
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write the folder of a new node beside operator.toml
    Prepare {
        #[command(flatten)]
        operator: OperatorFile,
        /// Where members, publishers and the operator will reach it
        #[arg(long, value_name = "HOST:PORT")]
        address: String,
        /// Where relays will reach it
        #[arg(long, value_name = "HOST:PORT")]
        feed: String,
    },
    /// Give a member's place to a prepared node that is running, once it has caught up
    Replace {
        #[command(flatten)]
        operator: OperatorFile,
        /// The member that leaves for good, such as exchange-2
        #[arg(value_parser = node_id)]
        old: NodeId,
        /// The node that joins, such as exchange-3
        #[arg(value_parser = node_id)]
        new: NodeId,
        /// The old member's disk is lost: do not wait for it, and give up any history that only it held
        #[arg(long)]
        lost: bool,
    },
}

fn node_id(name: &str) -> Result<NodeId, ParseIntError> {
    name.strip_prefix("exchange-").unwrap_or(name).parse()
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    match args.action {
        Action::Prepare { operator, address, feed } => {
            let node = operator.load()?.prepare_member(&NodeAddresses::new(address, feed)).await?;
            outln!(
                "copy {} to {} and run `tickproof exchange --config` with it",
                node.config.display(),
                node.address
            )?;
            outln!("then run `tickproof members replace OLD {}` here", node.name)?;
        }
        Action::Replace { operator, old, new, lost } => {
            let mut operator = operator.load()?;
            if lost {
                operator.replace_lost_member(old, new).await?;
            } else {
                operator.replace_member(old, new).await?;
            }
            outln!("exchange-{new} has replaced exchange-{old}; feed.toml lists the new upstreams")?;
            outln!("stop exchange-{old} if it still runs")?;
        }
    }
    Ok(())
}

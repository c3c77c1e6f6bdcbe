//! `tickproof witnesses`

use anyhow::Result;
use tickproof_exchange::check_address;
use tickproof_feed::wire::endpoint;

use crate::exit::bad_input;
use crate::operator_file::OperatorFile;

/// Change the witnesses: the relays of yours, most of which store a trade before it is acknowledged
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a relay a witness. It must run, with credentials from `relays issue --own` or `archive set`, and have caught up
    Add {
        #[command(flatten)]
        operator: OperatorFile,
        /// The witness whose place it takes, which may be down
        #[arg(long, value_name = "HOST:PORT")]
        replace: Option<String>,
        /// Where the members reach it
        #[arg(value_name = "HOST:PORT")]
        address: String,
    },
    /// Remove a witness, which may be down. Three must remain
    Remove {
        #[command(flatten)]
        operator: OperatorFile,
        #[arg(value_name = "HOST:PORT")]
        address: String,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let (operator, add, remove) = match args.action {
        Action::Add { operator, replace, address } => (operator, Some(address), replace),
        Action::Remove { operator, address } => (operator, None, Some(address)),
    };
    add.iter().chain(&remove).try_for_each(|it| check_address(endpoint(it))).map_err(bad_input)?;
    let witnesses = operator.load()?.change_witnesses(add.as_deref(), remove.as_deref()).await?;
    outln!("the witnesses are {witnesses}")?;
    if let Some(former) = remove.filter(|it| !witnesses.contains(it)) {
        outln!("{former} may be stopped. `tickproof relays remove` voids its credentials")?;
    }
    Ok(())
}

//! `tickproof publishers`

use std::path::PathBuf;

use anyhow::Result;

use crate::operator_file::OperatorFile;

/// Say who may publish trades
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Args)]
struct Which {
    #[command(flatten)]
    operator: OperatorFile,
    /// The publisher's name. The one that `init` makes is `first`
    name: String,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Let a new publisher publish, and write its file
    Add {
        #[command(flatten)]
        which: Which,
        /// The secret file to create, for `publish --to`
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// Also let it bust and correct the trades of every publisher, with `amend`
        #[arg(long)]
        may_amend: bool,
    },
    /// End a publisher's connections and refuse its file from now on
    Revoke(Which),
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    match args.action {
        Action::Add { which: Which { operator, name }, out, may_amend: true } => {
            operator.load()?.add_amender(&name, &out).await?;
            outln!("{name} can publish and amend with {}", out.display())?;
        }
        Action::Add { which: Which { operator, name }, out, may_amend: false } => {
            operator.load()?.add_publisher(&name, &out).await?;
            outln!("{name} can publish with {}", out.display())?;
        }
        Action::Revoke(Which { operator, name }) => {
            operator.load()?.revoke_publisher(&name).await?;
            outln!("{name} can no longer publish")?;
        }
    }
    Ok(())
}

//! `tickproof symbols`: what there is to ask about.

use std::time::Duration;

use anyhow::Result;

use crate::connect;
use crate::once::{print, tell, unanswered, write};
use crate::show::harmless;

/// List the symbols that have traded in the last 24 hours
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connect: connect::Args,
    /// Give up after this many seconds [default: keep trying]
    #[arg(long, value_name = "N", value_parser = crate::seconds::parse)]
    timeout: Option<Duration>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let mut client = args.connect.client(&args.connect.feed_file()?, false)?;
    let text = async {
        let symbols = client.symbols(tell).await.map_err(unanswered)?;
        Ok(String::from_iter(symbols.iter().map(|name| harmless(name) + "\n")).into_bytes())
    };
    print(text, write, args.timeout).await
}

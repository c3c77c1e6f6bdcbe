//! `tickproof salvage`

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use tickproof_core::{Amendment, Trade};
use tickproof_exchange::salvaged_trades;

use crate::exit::bad_input;
use crate::operator_file::OperatorFile;

/// Print, as JSON lines, the trades and amendments in files that `recover` has salvaged. A key of the feed has signed them,
/// but nothing proves that they belong to the present history
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    operator: OperatorFile,
    /// Files from the folder `salvage`, whose names end in `.trades`
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
}

pub fn run(Args { operator, files }: Args) -> Result<()> {
    let feed = *operator.load()?.feed();
    for path in files {
        let bytes =
            fs::read(&path).with_context(|| format!("cannot read {}", path.display())).map_err(bad_input)?;
        let (trades, amendments) = salvaged_trades(&feed, &bytes)
            .with_context(|| format!("{} holds no signed trades of this feed", path.display()))
            .map_err(bad_input)?;
        trades.iter().try_for_each(|trade| outln!("{}", json(trade)))?;
        for Amendment { was, now, .. } in amendments {
            let now = now.map_or("null".into(), |(price, qty)| json(&Trade { price, qty, ..was.clone() }));
            outln!(r#"{{"was":{},"now":{now}}}"#, json(&was))?;
        }
    }
    Ok(())
}

fn json(trade: &Trade) -> String {
    let mut text = Vec::new();
    tickproof_json::write_trade(&mut text, trade);
    String::from_utf8_lossy(&text).into()
}

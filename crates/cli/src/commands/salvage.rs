//! `tickproof salvage`

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Error, Result, ensure};
use tickproof_core::{Amendment, Trade};
use tickproof_exchange::{filed_trades, salvaged_trades};
use tickproof_forest::trades_in;

use crate::exit::bad_input;
use crate::operator_file::OperatorFile;

/// Print, as JSON lines, the trades and amendments in files that `recover` has salvaged, or in the packs of a backup. A key of the feed has signed them,
/// but nothing proves that they belong to the present history
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    operator: OperatorFile,
    /// Files from the folder `salvage`, whose names end in `.trades`, or `forest/*.trades-*.pack` from a backup
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
}

pub fn run(Args { operator, files }: Args) -> Result<()> {
    let feed = *operator.load()?.feed();
    let mut damaged = 0;
    for path in files {
        let unreadable = || format!("cannot read {}", path.display());
        let Some(packed) = trades_in(&path, feed) else {
            let bytes = fs::read(&path).with_context(unreadable).map_err(bad_input)?;
            let salvaged = salvaged_trades(&feed, &bytes);
            print(
                salvaged
                    .with_context(|| format!("{} holds no signed trades of this feed", path.display()))
                    .map_err(bad_input)?,
            )?;
            continue;
        };
        for (id, contents) in packed.with_context(unreadable).map_err(bad_input)? {
            match contents.map_err(Error::from).and_then(|contents| filed_trades(&feed, &contents)) {
                Ok(filed) => print(filed)?,
                Err(error) => {
                    errln!("warning: {id} in {} is damaged, or of another feed: {error}", path.display());
                    damaged += 1;
                }
            }
        }
    }
    ensure!(damaged == 0, "the trades of {damaged} pages are left out");
    Ok(())
}

fn print((trades, amendments): (Vec<Trade>, Vec<Amendment>)) -> Result<()> {
    trades.iter().try_for_each(|trade| outln!("{}", json(trade)))?;
    for Amendment { was, now, .. } in amendments {
        let now = now.map_or("null".into(), |(price, qty)| json(&Trade { price, qty, ..was.clone() }));
        outln!(r#"{{"was":{},"now":{now}}}"#, json(&was))?;
    }
    Ok(())
}

fn json(trade: &Trade) -> String {
    let mut text = Vec::new();
    tickproof_json::write_trade(&mut text, trade);
    String::from_utf8_lossy(&text).into()
}

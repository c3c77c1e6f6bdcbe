//! `tickproof relays list`

use std::path::PathBuf;

use anyhow::Result;
use serde::Serialize;
use tickproof_core::{FeedFile, Label, Site};
use tickproof_exchange::Operator;

use crate::show::table;
use crate::survey::{survey, with_newest_list};

#[derive(clap::Args)]
pub struct Args {
    /// The feed's public file
    #[arg(long, value_name = "FILE", required_unless_present = "operator", conflicts_with = "operator")]
    feed: Option<PathBuf>,
    /// operator.toml, in place of --feed
    #[arg(long, value_name = "FILE")]
    operator: Option<PathBuf>,
    /// Print one JSON object for each relay
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Row {
    address: String,
    #[serde(flatten)]
    site: Site,
}

pub async fn run(args: Args) -> Result<()> {
    let file = match (args.operator, args.feed) {
        (Some(operator), _) => Operator::load(operator)?.feed_file()?,
        (None, path) => tickproof_client::load_feed(path.expect("the parser requires one of the two"))?,
    };
    let reports = survey(file.feed, &file.upstreams, None).await;
    if reports.iter().all(Result::is_err) {
        errln!(
            "warning: no upstream answered, so this is the list in feed.toml, and there may be a newer one"
        );
    }
    let FeedFile { relays, mut sites, .. } = with_newest_list(&file, &reports);
    let mut rows =
        relays.into_iter().map(|address| Row { site: sites.remove(&address).unwrap_or_default(), address });
    if args.json {
        return rows.try_for_each(|row| Ok(outln!("{}", serde_json::to_string(&row)?)?));
    }
    let cell = |label: Option<Label>| label.map_or("-".into(), String::from);
    let cells =
        |Row { address, site }| [address, cell(site.region), cell(site.company), site.weight.to_string()];
    Ok(table(["ADDRESS", "REGION", "COMPANY", "WEIGHT"], rows.map(cells))?)
}

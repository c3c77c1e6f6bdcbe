//! `tickproof relays`

use std::path::PathBuf;

use anyhow::{Result, bail};
use tickproof_core::RelayList;
use tickproof_exchange::{Operator, check_address};
use tickproof_feed::wire::endpoint;
use tickproof_feed::{CallError, Report};

use crate::exit::BadInput;
use crate::survey::{newest_list, survey};

/// Change the signed list of relays, which running relays and subscribers pick up
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List relays, so that subscribers use them and the exchange owes them the feed
    Add(Change),
    /// Take relays off the list
    Remove(Change),
}

#[derive(clap::Args)]
struct Change {
    /// operator.toml, from `init`. The feed.toml beside it is brought up to date
    #[arg(long, value_name = "FILE")]
    operator: PathBuf,
    /// Where each relay listens, with `tls://` before it if subscribers are to use TLS
    #[arg(required = true, value_name = "HOST:PORT")]
    relays: Vec<String>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let (Action::Add(change) | Action::Remove(change)) = &args.action;
    let operator = Operator::load(&change.operator)?;
    let (feed, file) = (*operator.feed(), operator.feed_file()?);

    // Each change is read from and written to a majority, so that none is lost to the next.
    let reports = survey(feed, &file.upstreams, None).await;
    need_majority(&file.upstreams, &reports, 0, "nothing was changed")?;
    let current = newest_list(&feed, &reports);
    let mut relays = current.map_or(&file.relays, |list| &list.relays).clone();
    for relay in &change.relays {
        edit(&mut relays, relay, &args.action).map_err(BadInput)?;
    }
    // Taking the time keeps serials apart even after a change that only a minority got.
    let now_ms = jiff::Timestamp::now().as_millisecond().unsigned_abs();
    let serial = now_ms.max(current.map_or(0, |list| list.serial) + 1);
    let list = RelayList::sign(&feed, &operator.root_key(), serial, relays.clone());

    let reports = survey(feed, &file.upstreams, Some(list)).await;
    need_majority(&file.upstreams, &reports, serial, "the change may not hold; run the command again")?;
    let count = relays.len();
    operator.edit_feed_file(|file| (file.relays, file.list_serial) = (relays, Some(serial)))?;
    Ok(outln!("the list now has {count} relay{}, and so has feed.toml", if count == 1 { "" } else { "s" })?)
}

fn edit(relays: &mut Vec<String>, relay: &str, action: &Action) -> Result<(), String> {
    let place = relays.iter().position(|listed| endpoint(listed) == endpoint(relay));
    match (action, place) {
        (Action::Remove(_), None) => return Err(format!("{relay:?} is not on the list")),
        (Action::Remove(_), Some(_)) if relays.len() == 1 => {
            return Err(format!("{relay:?} is the last relay; add another first"));
        }
        (Action::Remove(_), Some(place)) => _ = relays.remove(place),
        (Action::Add(_), Some(place)) => relays[place] = relay.into(),
        (Action::Add(_), None) => {
            check_address(endpoint(relay)).map_err(|error| error.to_string())?;
            relays.push(relay.into());
        }
    }
    if relays.len() > RelayList::MAX_RELAYS || relay.len() > RelayList::MAX_ADDRESS_BYTES {
        let (count, bytes) = (RelayList::MAX_RELAYS, RelayList::MAX_ADDRESS_BYTES);
        return Err(format!("a list holds {count} addresses of up to {bytes} bytes"));
    }
    Ok(())
}

/// Fails unless most nodes answered, and hold a list of `serial` or later.
fn need_majority(
    nodes: &[String],
    reports: &[Result<Report, CallError>],
    serial: u64,
    or_else: &str,
) -> Result<()> {
    let holds = |report: &&Report| report.relays.as_ref().map_or(0, |list| list.serial) >= serial;
    let answered = reports.iter().flatten().filter(holds).count();
    for (node, report) in nodes.iter().zip(reports) {
        report.as_ref().err().inspect(|error| errln!("warning: {node}: {error}"));
    }
    if 2 * answered <= nodes.len() {
        bail!("only {answered} of {} exchange nodes answered: {or_else}", nodes.len());
    }
    Ok(())
}

//! `tickproof recover`

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use tickproof_core::secret::hide_address;
use tickproof_exchange::{Epochs, Operator, RecoverOptions, Recovered, UnknownAddress, check_relay_address};

use crate::exit::bad_input;

/// A reason that passes sooner is not printed. Its advice, such as to give up a member that is just starting, could cost trades.
const PASSING_TIME: Duration = Duration::from_secs(2);

/// A reason to wait is printed again after this long.
const REPEAT_TIME: Duration = Duration::from_secs(30);

/// End a restore: wait for the witnesses, take back what they hold, and let the exchange sign again. It can be interrupted
/// and repeated, and changes nothing if the exchange signs already
#[derive(clap::Args)]
pub struct Args {
    /// operator.toml, from `init`. Use the newest copy, with its feed.toml beside it
    #[arg(long, value_name = "FILE")]
    operator: PathBuf,
    /// Go on without the relay or member at this address. Trades that only it holds are lost. Can be given several times
    #[arg(long, value_name = "ADDRESS")]
    without: Vec<String>,
    /// Make this running relay of yours a witness, in place of those that are given up. Can be given several times
    #[arg(long, value_name = "HOST:PORT")]
    witness: Vec<String>,
    /// Go on although acknowledged trades of these epochs are lost. The command names them first. Can be given several times
    #[arg(long, value_name = "FIRST-LAST")]
    accept_loss: Vec<Epochs>,
    /// The most that one relay may put into the folder `salvage`, which is beside operator.toml
    #[arg(long, value_name = "GIB", default_value_t = (RecoverOptions::default().salvage_bytes >> 30) as u32)]
    salvage_gib: u32,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { operator, without, witness, accept_loss, salvage_gib }: Args) -> Result<()> {
    let (operator, mut seen) = (Operator::load(operator)?, BTreeMap::<String, (Instant, bool)>::new());
    let listed = operator.feed_file()?.relays;
    let without = Vec::from_iter(without.into_iter().map(|address| in_full(address, &listed)));
    without.iter().chain(&witness).try_for_each(|address| check_relay_address(address)).map_err(bad_input)?;
    for address in &without {
        errln!(
            "warning: acknowledged trades that only {address} holds will be lost, if the exchange needs a recovery"
        );
    }
    let waiting = |reasons: &str| {
        seen.retain(|_, (since, _)| since.elapsed() < REPEAT_TIME);
        for reason in reasons.lines() {
            let (since, is_printed) = seen.entry(reason.into()).or_insert((Instant::now(), false));
            if since.elapsed() >= PASSING_TIME && !std::mem::replace(is_printed, true) {
                errln!("waiting: {reason}");
            }
        }
    };
    let options = RecoverOptions {
        without,
        witnesses: witness,
        accept_loss,
        salvage_bytes: u64::from(salvage_gib) << 30,
    };
    match operator.recover(&options, waiting).await {
        Ok(Some(recovered)) => report(&operator, &options.without, recovered),
        Ok(None) => Ok(outln!("the exchange signs, so there is nothing to recover")?),
        Err(error) if error.is::<UnknownAddress>() => Err(bad_input(error)),
        Err(error) => Err(error),
    }
}

/// Messages hide a URL's path, so that form names a relay too, unless it fits several.
fn in_full(address: String, listed: &[String]) -> String {
    match Vec::from_iter(listed.iter().filter(|relay| hide_address(relay) == address))[..] {
        [relay] => relay.clone(),
        _ => address,
    }
}

fn report(operator: &Operator, without: &[String], recovered: Recovered) -> Result<()> {
    let Recovered { serial, first, trades, revoked, gap, salvaged } = recovered;
    // Before anything is printed, since a closed output ends the command.
    let former = operator.retire_keys_below(serial)?;
    let plural = if trades == 1 { "" } else { "s" };
    let time = jiff::Timestamp::from_nanosecond(operator.feed().start_ns(first).into())?;
    outln!(
        "The exchange has recovered {trades} trade{plural}. Key {serial} signs from epoch {first} on, which began at {time}."
    )?;
    if !without.is_empty() {
        outln!(
            "It went on without {}. Any later trades there are lost. If such a relay returns, it sets them aside and follows the exchange.",
            without.join(", ")
        )?;
    }
    if let Some(former) = former {
        outln!("feed.toml now refuses the keys on the lost disks: hand it to relays and subscribers.")?;
        outln!("{} still verifies the recordings that you have from before.", former.display())?;
    }
    if !gap.is_empty() {
        errln!("warning: the history has a gap: no member has {}", gap.describe_gap(operator.feed()));
    }
    if let Some(dir) = salvaged.first().and_then(|file| file.path.parent()) {
        let dir = dir.display();
        outln!("{dir} has signed trades that nothing proves. `tickproof salvage` prints them.")?;
    }
    if !revoked.is_empty() {
        outln!(
            "These publishers are revoked. Give each that may still publish a new file with `tickproof publishers add`:"
        )?;
        revoked.iter().try_for_each(|name| outln!("    {name}"))?;
    }
    Ok(outln!("Make a new backup now.")?)
}

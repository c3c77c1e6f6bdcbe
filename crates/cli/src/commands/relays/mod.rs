//! `tickproof relays`

mod list;

use std::num::NonZeroU32;
use std::path::PathBuf;

use anyhow::{Result, bail};
use tickproof_core::{FeedFile, Label, Site};
use tickproof_exchange::{Operator, check_address, check_relay_address};
use tickproof_feed::wire::endpoint;
use tickproof_feed::{CallError, Credentials, Holder, Report};
use tickproof_protocol::RelayList;

use crate::exit::BadInput;
use crate::survey::{survey, with_newest_list};

/// Show or change the signed list of relays, which running relays and subscribers pick up
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the newest list, with each relay's region, company and weight
    List(list::Args),
    /// List relays, so that subscribers use them and the exchange owes them the feed, or change what the list says of them
    Add(Addition),
    /// Take relays off the list, or forget relays of the operator's own
    Remove(Change),
    /// Write new credentials for a listed relay, which replace any that it had, or for one of the operator's own
    Issue(Issue),
}

#[derive(clap::Args)]
struct Addition {
    #[command(flatten)]
    change: Change,
    /// Write the relay's credentials to this new file, for `relay --credentials`
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    site: SiteChange,
}

/// What is left out stays as it is.
#[derive(clap::Args)]
struct SiteChange {
    /// Where the relays are, such as eu-west. Subscribers use a near region, and keep a standby in another
    #[arg(long, value_name = "NAME")]
    region: Option<Label>,
    /// Clear the relays' region
    #[arg(long, conflicts_with = "region")]
    no_region: bool,
    /// Who runs the relays. Subscribers keep a standby at another company
    #[arg(long, value_name = "NAME")]
    company: Option<Label>,
    /// Clear the relays' company
    #[arg(long, conflicts_with = "company")]
    no_company: bool,
    /// Relays that are equally near get subscribers in proportion to their weights. A new relay has 100
    #[arg(long, value_name = "N")]
    weight: Option<NonZeroU32>,
}

impl SiteChange {
    fn applied_to(&self, site: Site) -> Site {
        Site {
            region: self.region.clone().or(site.region).filter(|_| !self.no_region),
            company: self.company.clone().or(site.company).filter(|_| !self.no_company),
            weight: self.weight.unwrap_or(site.weight),
        }
    }
}

#[derive(clap::Args)]
struct Issue {
    /// operator.toml, from `init`
    #[arg(long, value_name = "FILE")]
    operator: PathBuf,
    /// The new file, for `relay --credentials`
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// The relay is the operator's own: a witness, or one of the `upstreams` that feed the others
    #[arg(long)]
    own: bool,
    /// The relay's address as it is listed, or HOST:PORT for one of the operator's own
    #[arg(value_name = "ADDRESS")]
    relay: String,
}

#[derive(clap::Args)]
struct Change {
    /// operator.toml, from `init`. The feed.toml beside it is brought up to date
    #[arg(long, value_name = "FILE")]
    operator: PathBuf,
    /// Where subscribers reach each relay: HOST:PORT, tls://HOST:PORT, or a ws:// or wss:// URL
    #[arg(required = true, value_name = "ADDRESS")]
    relays: Vec<String>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    match args.action {
        Action::List(args) => list::run(args).await,
        Action::Add(Addition { change, out: Some(out), site }) => {
            let [relay] = &change.relays[..] else {
                bail!(BadInput("--out takes one relay at a time".into()))
            };
            if out.exists() {
                bail!(BadInput(format!("{} exists already", out.display())));
            }
            check_holder(&Operator::load(&change.operator)?, relay).await?;
            apply(&change, Some(&site)).await?;
            issue(Issue { operator: change.operator.clone(), out, own: false, relay: relay.clone() }).await
        }
        Action::Add(Addition { change, out: None, site }) => {
            apply(&change, Some(&site)).await?;
            Ok(outln!(
                "a relay without credentials is fed as a stranger, and on a closed feed not at all; \
                 `tickproof relays issue` writes them"
            )?)
        }
        Action::Remove(change) => remove(change).await,
        Action::Issue(request) => issue(request).await,
    }
}

async fn issue(Issue { operator, out, own, relay }: Issue) -> Result<()> {
    let (operator, address) = (Operator::load(operator)?, endpoint(&relay));
    let check = if own { check_address } else { check_relay_address };
    check(address).map_err(|error| BadInput(error.to_string()))?;
    if !own && place(&operator.feed_file()?.relays, &relay).is_none() {
        bail!(BadInput(format!("{relay:?} is not on the list; use `tickproof relays add --out`")));
    }
    if out.exists() {
        bail!(BadInput(format!("{} exists already", out.display())));
    }
    if !own {
        check_holder(&operator, &relay).await?;
    }
    operator.issue_credentials(address, if own { Holder::Operator } else { Holder::Company }, &out)?;
    operator.announce_credentials(&Credentials::load(&out, operator.feed())?).await?;
    Ok(outln!("{}\n    secret: move it to {address}, for `tickproof relay --credentials`", out.display())?)
}

/// Fails if a company's credentials would replace those of a higher rank, which the relay needs.
async fn check_holder(operator: &Operator, relay: &str) -> Result<()> {
    if place(operator.feed_file()?.archive.as_slice(), relay).is_some() {
        bail!(BadInput(format!(
            "{relay:?} is the archive, whose credentials come from `tickproof archive set`; list it without --out"
        )));
    }
    if operator.own_relays()?.contains(endpoint(relay)) {
        bail!(BadInput(format!(
            "{relay:?} is a relay of your own, whose credentials come from `tickproof relays issue --own`; list it \
             without --out"
        )));
    }
    Ok(())
}

async fn remove(Change { operator: path, relays }: Change) -> Result<()> {
    let operator = Operator::load(&path)?;
    let (file, own) = (operator.feed_file()?, Vec::from_iter(operator.own_relays()?));
    let is_own = |relay: &String| place(&own, relay).is_some() && place(&file.relays, relay).is_none();
    let (unlisted, listed): (Vec<_>, Vec<_>) = relays.iter().cloned().partition(is_own);
    for relay in &unlisted {
        if place(&file.upstreams, relay).is_some() {
            bail!(BadInput(format!(
                "{relay:?} feeds other relays; take it out of `upstreams` in feed.toml first"
            )));
        }
        if place(file.archive.as_slice(), relay).is_some() {
            bail!(BadInput(format!("{relay:?} is the archive; use `tickproof archive`")));
        }
    }
    if !listed.is_empty() {
        apply(&Change { operator: path, relays: listed }, None).await?;
    }
    for relay in relays.iter().filter(|relay| place(&own, relay).is_some()) {
        if place(&file.upstreams, relay).or(place(file.archive.as_slice(), relay)).is_some() {
            outln!(
                "{relay} stays a relay of your own, since feed.toml names it as an upstream or the archive"
            )?;
        } else if let Err(error) = operator.remove_own_relay(relay).await {
            // It has left the list, which is all that was asked.
            place(&file.relays, relay).ok_or(error)?;
            outln!("{relay} stays a relay of your own, since it is a witness")?;
        } else {
            outln!("{relay} no longer counts as a relay of your own")?;
        }
    }
    Ok(())
}

/// Adds the relays with `site`, or removes them if there is none.
async fn apply(change: &Change, site: Option<&SiteChange>) -> Result<()> {
    let adding = site.is_some();
    let edit_all = |own: &FeedFile, FeedFile { relays, sites, .. }: &mut FeedFile| {
        for relay in &change.relays {
            let before = place(relays, relay).and_then(|place| sites.remove(&relays[place]));
            // An interrupted removal has reached the upstreams, and not the file.
            if adding || place(relays, relay).is_some() || place(&own.relays, relay).is_none() {
                edit(relays, relay, adding).map_err(BadInput)?;
            }
            if let Some((site, place)) = site.zip(place(relays, relay)) {
                let site = site.applied_to(before.clone().unwrap_or_default());
                // A list that has never had sites stays readable to every release.
                if before.is_some() || site != Site::default() {
                    sites.insert(relays[place].clone(), site);
                }
            }
        }
        Ok(())
    };
    let count = revise_list(&Operator::load(&change.operator)?, edit_all).await?.relays.len();
    Ok(outln!("the list now has {count} relay{}, and so has feed.toml", if count == 1 { "" } else { "s" })?)
}

/// Signs a new list, hands it to the upstreams, and returns the feed's file with it. `edit` gets the operator's own file, and
/// changes a copy that has the newest list.
pub(super) async fn revise_list(
    operator: &Operator,
    edit: impl FnOnce(&FeedFile, &mut FeedFile) -> Result<()>,
) -> Result<FeedFile> {
    let revise = async |file: &mut FeedFile| {
        // Each change is read from and written to a majority, so that none is lost to the next.
        let reports = survey(file.feed, &file.upstreams, None).await;
        need_majority(&file.upstreams, &reports, None, "nothing was changed")?;
        let mut newest = with_newest_list(file, &reports);
        edit(file, &mut newest)?;
        // Taking the time keeps serials apart even after a change that only a minority got.
        let now_ms = jiff::Timestamp::now().as_millisecond().unsigned_abs();
        let serial = now_ms.max(newest.list_serial.unwrap_or(0) + 2);
        let list = RelayList::sign_file(&newest, &operator.root_key(), serial);

        let reports = survey(file.feed, &file.upstreams, Some(list.clone())).await;
        need_majority(
            &file.upstreams,
            &reports,
            Some(&list),
            "the change may not hold; run the command again",
        )?;
        list.copy_into(file);
        Ok(())
    };
    operator.revise_feed_file(revise).await?;
    operator.feed_file()
}

fn place(relays: &[String], relay: &str) -> Option<usize> {
    relays.iter().position(|listed| endpoint(listed) == endpoint(relay))
}

fn edit(relays: &mut Vec<String>, relay: &str, adding: bool) -> Result<(), String> {
    match (adding, place(relays, relay)) {
        (false, None) => return Err(format!("{relay:?} is not on the list")),
        (false, Some(_)) if relays.len() == 1 => {
            return Err(format!("{relay:?} is the last relay; add another first"));
        }
        (false, Some(place)) => _ = relays.remove(place),
        // Subscribers of a `tls://` relay must not lose their privacy to a bare address.
        (true, Some(_)) if endpoint(relay) == relay => {}
        (true, Some(place)) => relays[place] = relay.into(),
        (true, None) => {
            check_relay_address(relay).map_err(|error| error.to_string())?;
            relays.push(relay.into());
        }
    }
    if relays.len() > RelayList::MAX_RELAYS || relay.len() > RelayList::MAX_ADDRESS_BYTES {
        let (count, bytes) = (RelayList::MAX_RELAYS, RelayList::MAX_ADDRESS_BYTES);
        return Err(format!("a list holds {count} addresses of up to {bytes} bytes"));
    }
    Ok(())
}

/// Fails unless most nodes answered, and hold `list` if there is one.
fn need_majority(
    nodes: &[String],
    reports: &[Result<Report, CallError>],
    list: Option<&RelayList>,
    or_else: &str,
) -> Result<()> {
    let holds = |report: &&Report| list.is_none() || report.relays.as_ref() == list;
    let answered = reports.iter().flatten().filter(holds).count();
    for (node, report) in nodes.iter().zip(reports) {
        report.as_ref().err().inspect(|error| errln!("warning: {node}: {error}"));
    }
    if 2 * answered <= nodes.len() {
        bail!("only {answered} of {} upstreams answered: {or_else}", nodes.len());
    }
    Ok(())
}

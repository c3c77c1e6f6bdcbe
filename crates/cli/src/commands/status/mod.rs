//! `tickproof status`

mod archive;
mod members;
pub(super) mod progress;

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::OptionFuture;
use futures_util::{StreamExt, stream};
use serde::Serialize;
use tickproof_client::Tokens;
use tickproof_core::{Delegation, Epoch, FeedFile, Keyring, SignedHead};
use tickproof_exchange::{Operator, ProgressStatus};
use tickproof_feed::wire::endpoint;
use tickproof_feed::{CallError, Fork, Report};
use tickproof_forest::PAGE_EPOCHS;

use self::members::{Member, Members};
use super::archive::describe_kept;
use crate::show::{harmless, table};
use crate::survey::{MAX_CALLS, survey, with_newest_list};
use crate::token_flags::{TokenFlags, own_tokens};
use crate::trial::{Failure, try_relay};

/// A node that trails by more than this, or a feed that is older, cannot give fresh results.
const MAX_LAG: Duration = Duration::from_secs(2);
const DAY: Duration = Duration::from_secs(24 * 3600);

/// Show how the exchange nodes, the relays and the archive are doing. Exits with 1 if there is a warning
#[derive(clap::Args)]
pub struct Args {
    /// The feed's public file
    #[arg(long, value_name = "FILE", required_unless_present = "operator", conflicts_with = "operator")]
    feed: Option<PathBuf>,
    /// operator.toml, in place of --feed: also shows the leader, and what each member waits for
    #[arg(long, value_name = "FILE")]
    operator: Option<PathBuf>,
    /// Warn when the signing key's delegation ends within this many days
    #[arg(long, value_name = "DAYS", default_value_t = 30)]
    warn_days: u32,
    /// With --operator, warn of a publisher whose last trade is this many minutes old; 0 for never
    #[arg(long, value_name = "MINUTES", default_value_t = 10)]
    warn_silence: u32,
    /// Ask relays only about themselves. Otherwise each is also given a real query for a few seconds
    #[arg(long)]
    quick: bool,
    /// Trust these PEM certificates for relays that use TLS, in place of the system's
    #[arg(long, value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    #[command(flatten)]
    tokens: TokenFlags,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Default, Serialize)]
struct Status {
    /// The newest epoch for which some node showed a genuine head.
    epoch: Option<Epoch>,
    key_serial: Option<u32>,
    key_days_left: Option<f64>,
    /// Who may issue tokens beside the operator, if the feed is closed.
    #[serde(skip_serializing_if = "Option::is_none")]
    issuers: Option<Vec<String>>,
    nodes: Vec<Node>,
    members: Vec<Member>,
    /// The history that no member has. Nothing brings it back, so it is no warning.
    gap: Option<String>,
    /// How many files the archive lacks that the members no longer have. That is no warning either.
    #[serde(skip_serializing_if = "Option::is_none")]
    archive_lacks: Option<u64>,
    /// The operator's relays that acknowledgements wait for.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    witnesses: Vec<String>,
    /// Whether streams outlive a restore. That waits for other companies' upgrades, so it is no warning.
    #[serde(skip_serializing_if = "Option::is_none")]
    records_streams: Option<bool>,
    /// How the publishers stand that must report their progress.
    #[serde(skip_serializing_if = "Option::is_none")]
    progress: Option<ProgressStatus>,
    /// The first epoch that no member or witness may delete, and the same in words.
    #[serde(skip_serializing_if = "Option::is_none")]
    kept_until_epoch: Option<u64>,
    #[serde(skip)]
    kept: Option<String>,
    warnings: Vec<String>,
    /// Whether the feed itself is late, so that no relay is to blame.
    #[serde(skip)]
    halted: bool,
}

#[derive(Default, Serialize)]
struct Node {
    role: &'static str,
    address: String,
    epoch: Option<Epoch>,
    depth: Option<u8>,
    followers: Option<u64>,
    missing_files: Option<u64>,
    problem: Option<String>,
    #[serde(skip)]
    key: Option<Delegation>,
    #[serde(skip)]
    head: Option<SignedHead>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let operator = args.operator.map(Operator::load).transpose()?;
    let file = match (&operator, args.feed) {
        (Some(operator), _) => operator.feed_file()?,
        (None, path) => tickproof_client::load_feed(path.expect("the parser requires one of the two"))?,
    };
    let members = async {
        match &operator {
            Some(operator) => Members::ask(operator, args.warn_silence).await,
            None => Members::default(),
        }
    };
    let (members, first) = tokio::join!(members, survey(file.feed, &file.upstreams, None));
    let FeedFile { relays, closed, .. } = with_newest_list(&file, &first);
    let tokens = args.tokens.load()?.or_else(|| Some(own_tokens(operator.as_ref()?, "status")));
    let mut own = members.witnesses.clone();
    let named = || file.upstreams.iter().chain(&relays).chain(&file.archive);
    own.retain(|relay| !named().any(|it| endpoint(it) == endpoint(relay)));

    // All are asked at one moment, so that their epochs compare.
    let roles = [
        ("exchange", &file.upstreams[..]),
        ("relay", &relays),
        ("archive", file.archive.as_slice()),
        ("witness", &own),
    ];
    let (roles, addresses): (Vec<_>, Vec<_>) =
        roles.into_iter().flat_map(|(role, all)| all.iter().map(move |it| (role, it.clone()))).unzip();
    let (now_ns, reports) = survey_under_present_key(&file, &addresses).await;
    let node = |((role, address), report)| Node::new(role, address, report, &file);
    let mut status = Status {
        warnings: members.warnings,
        gap: members.gap,
        issuers: closed.as_ref().map(|access| access.issuers.keys().cloned().collect()),
        records_streams: members.records_streams,
        witnesses: members.witnesses,
        progress: members.progress,
        nodes: roles.into_iter().zip(addresses).zip(reports).map(node).collect(),
        members: members.rows,
        ..Status::default()
    };
    status.judge(&file, u64::try_from(now_ns)?, DAY * args.warn_days);
    if let Some(operator) = &operator {
        status.check_witnesses(operator).await;
    }
    if !args.quick && closed.is_some() && tokens.is_none() {
        errln!("note: the feed is closed, so without --token or --operator no relay is given a query");
    } else if !args.quick {
        let read = |path: PathBuf| std::fs::read(&path).with_context(|| path.display().to_string());
        status.try_relays(&file, args.tls_ca.map(read).transpose()?.as_deref(), tokens).await;
    }
    let led = operator
        .as_ref()
        .filter(|_| status.members.iter().any(|member| member.leading && member.missing_files.is_some()));
    if let Some(node) = status.nodes.iter_mut().find(|node| node.role == "archive") {
        status.archive_lacks = archive::examine(node, &file.feed, led).await;
    }
    let newest = status.nodes.iter().filter_map(|node| Some(node.head?.head)).max_by_key(|head| head.epoch);
    status.warnings.extend(progress::warnings(status.progress.as_ref(), newest.as_ref(), &file.feed));
    let keeping = OptionFuture::from(led.map(Operator::keeping)).await.and_then(Result::ok);
    status.kept_until_epoch = keeping.as_ref().map(|keeping| keeping.page * PAGE_EPOCHS);
    status.kept = keeping.map(|keeping| describe_kept(&keeping, &file.feed));
    status.gather_warnings();
    let printed = if args.json { outln!("{}", serde_json::to_string(&status)?) } else { status.print() };
    // The exit code stands even if nobody reads.
    match status.warnings.len() {
        0 => Ok(printed?),
        1 => bail!("there is a warning"),
        count => bail!("there are {count} warnings"),
    }
}

/// The nodes' reports, and when they were asked for. Just after a rotation, the new key's first epoch has yet to end and to
/// reach them, so this waits for as long as that may take.
async fn survey_under_present_key(
    file: &FeedFile,
    addresses: &[String],
) -> (i128, Vec<Result<Report, CallError>>) {
    let ask = async || (jiff::Timestamp::now().as_nanosecond(), survey(file.feed, addresses, None).await);
    let (now_ns, reports) = ask().await;
    if reports.iter().flatten().filter_map(|it| it.newest).all(|(key, _)| key.serial >= file.lowest_serial) {
        return (now_ns, reports);
    }
    tokio::time::sleep(Duration::from_nanos(file.feed.epoch_ns) + MAX_LAG).await;
    ask().await
}

impl Node {
    fn new(role: &'static str, address: String, report: Result<Report, CallError>, file: &FeedFile) -> Self {
        let mut node = Self { role, address, ..Self::default() };
        node.problem = node.read(report, file).err();
        node
    }

    fn read(&mut self, report: Result<Report, CallError>, file: &FeedFile) -> Result<(), String> {
        let report = report.map_err(|error| format!("no answer: {error}"))?;
        (self.depth, self.followers) = (report.depth, Some(report.followers));
        self.missing_files = Some(report.missing_files);
        let (delegation, signed) = report.newest.ok_or("it has no epoch yet")?;
        if delegation.serial < file.lowest_serial {
            return Err(format!("it has no epoch from after signing key {} was retired", delegation.serial));
        }
        let mut keyring = Keyring::new(file.feed, file.lowest_serial);
        let head = keyring.admit(&delegation).and_then(|()| keyring.verify(&signed));
        self.epoch = Some(head.map_err(|rejection| format!("its head is rejected: {rejection}"))?.epoch());
        (self.key, self.head) = (Some(delegation), Some(signed));
        let problems = report.fork.iter().map(ToString::to_string).chain(report.warnings);
        problems.reduce(|all, next| format!("{all}; {next}")).map_or(Ok(()), Err)
    }
}

impl Status {
    fn judge(&mut self, FeedFile { feed, .. }: &FeedFile, now_ns: u64, key_notice: Duration) {
        let between = |from_ns: u64, to_ns: u64| Duration::from_nanos(to_ns.saturating_sub(from_ns));
        let newest =
            self.nodes.iter().filter_map(|node| node.epoch.zip(node.key)).max_by_key(|(epoch, _)| *epoch);
        if let Some((epoch, key)) = newest {
            for node in &mut self.nodes {
                let lag = node.epoch.map(|own| between(feed.end_ns(own), feed.end_ns(epoch)));
                if let Some(lag) = lag.filter(|lag| *lag > MAX_LAG) {
                    node.problem.get_or_insert(format!("it is {:.1} s behind", lag.as_secs_f64()));
                }
            }
            let age = between(feed.end_ns(epoch), now_ns);
            self.halted = age > MAX_LAG;
            if self.halted {
                let age = age.as_secs_f64();
                self.warnings.push(format!("the newest epoch ended {age:.1} s ago, by this machine's clock"));
            }
            let left = between(feed.end_ns(epoch), feed.end_ns(key.last));
            let days = left.div_duration_f64(DAY);
            if left < key_notice {
                self.warnings.push(format!(
                    "the feed halts in {days:.1} days, when signing key {} ends: run `tickproof keys rotate`",
                    key.serial
                ));
            }
            (self.epoch, self.key_serial, self.key_days_left) = (Some(epoch), Some(key.serial), Some(days));
        }
        let mut heads = BTreeMap::new();
        for node in &mut self.nodes {
            let Some(held) = node.head else { continue };
            let other = *heads.entry(held.head.epoch).or_insert(held);
            if other.head != held.head {
                node.problem = Some(Fork { held, other }.to_string());
            }
        }
        if !self.members.is_empty() && !self.members.iter().any(|member| member.leading) {
            self.warnings.push("the exchange has no leader".into());
        }
    }

    async fn check_witnesses(&mut self, operator: &Operator) {
        let answers = |witness: &&String| {
            self.nodes.iter().any(|it| it.followers.is_some() && endpoint(&it.address) == endpoint(witness))
        };
        let answering = Vec::from_iter(self.witnesses.iter().filter(answers).cloned());
        let problems = operator.witness_problems(&answering).await;
        for node in &mut self.nodes {
            let own = problems.get(endpoint(&node.address)).map(ToString::to_string);
            node.problem =
                own.into_iter().chain(node.problem.take()).reduce(|all, next| format!("{all}; {next}"));
        }
    }

    /// What a relay does counts for more than what it says of itself.
    async fn try_relays(&mut self, file: &FeedFile, authority: Option<&[u8]>, tokens: Option<Tokens>) {
        let halted = self.halted;
        let relays = stream::iter(self.nodes.iter_mut().filter(|node| node.role != "exchange"));
        let trial = async |node: &mut Node| match try_relay(
            file,
            &node.address,
            authority,
            tokens.clone(),
            node.followers.is_some(),
        )
        .await
        {
            // Behind a web proxy, a relay answers only queries. Those must then come by connection, as a browser's do.
            Ok(()) if node.followers.is_none() => node.problem = None,
            Ok(()) => {}
            Err(Failure::Lags | Failure::CannotServe(_)) if halted => {}
            Err(failure) => {
                let more = node.problem.take().map(|problem| format!("; {problem}"));
                node.problem = Some(format!("{failure}{}", more.unwrap_or_default()));
            }
        };
        relays.for_each_concurrent(MAX_CALLS, trial).await;
    }

    fn gather_warnings(&mut self) {
        let nodes = self.nodes.iter().map(|node| (node.role, &node.address, &node.problem));
        let members = self.members.iter().map(|member| ("member", &member.address, &member.problem));
        let problems = members
            .chain(nodes)
            .filter_map(|(role, address, problem)| Some(format!("{role} {address}: {}", problem.as_ref()?)));
        self.warnings.extend(problems);
    }

    fn print(&self) -> io::Result<()> {
        fn cell(value: Option<impl ToString>) -> String {
            value.map_or("-".into(), |value| value.to_string())
        }
        if let Some(issuers) = &self.issuers {
            let names = String::from_iter(issuers.iter().map(|name| format!(", {}", harmless(name))));
            outln!("the feed is closed, and these may issue its tokens: operator{names}")?;
        }
        if let (Some(epoch), Some(serial), Some(days)) = (self.epoch, self.key_serial, self.key_days_left) {
            outln!("epoch {epoch}, signed by key {serial}, which lasts {days:.1} more days\n")?;
        }
        let state = |problem: &Option<String>| if problem.is_some() { "WARNING" } else { "ok" }.to_owned();
        if !self.members.is_empty() {
            let rows = self.members.iter().map(|member| {
                let role = member.name.as_ref().map(|_| if member.leading { "leader" } else { "follower" });
                [
                    cell(member.name.as_ref()),
                    member.address.clone(),
                    cell(role),
                    cell(member.trades),
                    cell(member.missing_files),
                    state(&member.problem),
                ]
            });
            table(["MEMBER", "ADDRESS", "ROLE", "TRADES", "MISSING FILES", "STATE"], rows)?;
            outln!("")?;
        }
        let rows = self.nodes.iter().map(|node| {
            let Node { role, address, epoch, depth, followers, missing_files, problem, .. } = node;
            let (role, address) = (role.to_string(), address.clone());
            [
                role,
                address,
                cell(*epoch),
                cell(*depth),
                cell(*followers),
                cell(*missing_files),
                state(problem),
            ]
        });
        table(["NODE", "ADDRESS", "EPOCH", "DEPTH", "FOLLOWERS", "MISSING FILES", "STATE"], rows)?;
        self.kept.iter().try_for_each(|kept| outln!("{kept}"))?;
        self.gap.iter().try_for_each(|gap| outln!("the history has a gap: no member has {gap}"))?;
        self.archive_lacks.iter().try_for_each(|files| {
            outln!("the archive lacks {files} history files that the members no longer have")
        })?;
        if !self.witnesses.is_empty() {
            outln!("acknowledgements wait for most of the witnesses {}", self.witnesses.join(", "))?;
        }
        if self.records_streams == Some(false) {
            outln!(
                "streams would not outlive a restore: once every relay is upgraded, run `tickproof streams enable`"
            )?;
        }
        self.progress
            .iter()
            .try_for_each(|progress| outln!("{}", harmless(&progress::describe(progress))))?;
        self.warnings.iter().try_for_each(|warning| outln!("warning: {}", harmless(warning)))
    }
}

//! `tickproof tokens`

mod access;

use std::io;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use tickproof_core::{Access, PublicKey, SecretKey};
use tickproof_disk::{Readers, RealDisk};
use tickproof_exchange::Operator;
use tickproof_protocol::MAX_TOKEN_BYTES;
use tickproof_tokens::{Claims, Jwk, OPERATOR, key_text, load_key, read_public_key, wall_clock};

use crate::exit::bad_input;
use crate::show::harmless;

/// Close a feed, and issue the tokens that its subscribers then need
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a key for a subscriber or an issuer, and print its public half
    Key {
        /// The new secret file
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Sign a token
    Issue(Issue),
    /// Print what a token says. Exits with 1 if it does not open the feed now
    Inspect {
        /// The feed's public file, which lists the issuers
        #[arg(long, value_name = "FILE")]
        feed: PathBuf,
        /// The file with the token
        #[arg(value_name = "FILE")]
        token: PathBuf,
    },
    #[command(flatten)]
    Access(access::Action),
}

#[derive(clap::Args)]
struct Issue {
    /// The feed's public file
    #[arg(long, value_name = "FILE", required_unless_present = "operator", requires_all = ["issuer", "issuer_key"])]
    feed: Option<PathBuf>,
    /// Your name as the operator has listed it
    #[arg(long, value_name = "NAME", requires = "feed")]
    issuer: Option<String>,
    /// Your secret key
    #[arg(long, value_name = "FILE", requires = "feed")]
    issuer_key: Option<PathBuf>,
    /// operator.toml, in place of those three. Such a token cannot be withdrawn
    #[arg(long, value_name = "FILE", conflicts_with = "feed")]
    operator: Option<PathBuf>,
    /// Who it is for, as usage files will name them
    #[arg(long, value_name = "NAME")]
    holder: String,
    /// Their public key
    #[arg(long, value_name = "KEY", value_parser = read_public_key, allow_hyphen_values = true)]
    key: PublicKey,
    /// How long it lasts, such as 1h
    #[arg(long = "for", value_name = "TIME", value_parser = humantime::parse_duration)]
    life: Duration,
    /// The most queries at once, at each relay
    #[arg(long, value_name = "N")]
    max_queries: Option<u32>,
    /// The shortest EVERY
    #[arg(long, value_name = "MS")]
    min_step_ms: Option<u32>,
    /// The most bytes a second, at each relay
    #[arg(long, value_name = "N")]
    max_bytes_per_s: Option<NonZeroU64>,
    /// How long ago a query's first window may start
    #[arg(long, value_name = "SECONDS")]
    max_history_s: Option<u32>,
    /// Replace this file with it, in one step, and print nothing
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    match args.action {
        Action::Key { out } => {
            let key = SecretKey::new(&rand::random());
            let text = serde_json::to_string(&Jwk::secret(&key))? + "\n";
            tickproof_disk::create(&RealDisk, &out, text.as_bytes(), Readers::Owner)
                .map_err(|error| bad_input(anyhow!("cannot create {}: {error}", out.display())))?;
            Ok(outln!("{}", key_text(&key.public()))?)
        }
        Action::Issue(request) => issue(request),
        Action::Inspect { feed, token } => inspect(feed, token),
        Action::Access(action) => access::run(action),
    }
}

fn issue(request: Issue) -> Result<()> {
    let (feed, name, key) = match (request.operator, request.feed, request.issuer, request.issuer_key) {
        (None, Some(feed), Some(name), Some(key)) => (
            tickproof_client::load_feed(feed).map_err(bad_input)?.feed,
            name,
            load_key(&key).map_err(bad_input)?,
        ),
        (operator, ..) => {
            let operator = Operator::load(operator.expect("the parser requires one of the two"))?;
            (*operator.feed(), OPERATOR.into(), operator.issuer_key())
        }
    };
    let mut claims = Claims::new(&feed, &name, &request.holder, &request.key, request.life);
    (claims.max_queries, claims.min_step_ms) = (request.max_queries, request.min_step_ms);
    (claims.max_bytes_per_s, claims.max_history_s) = (request.max_bytes_per_s, request.max_history_s);
    let token = claims.sign(&key);
    // The issuer may have been listed since this copy of the feed's file was made.
    let listed = Access { members_key: key.public(), issuers: [(name, key.public())].into() };
    claims.check(&token, &feed, &listed).map_err(bad_input)?;
    if token.len() > MAX_TOKEN_BYTES {
        return Err(bad_input(anyhow!(
            "the token would be longer than {MAX_TOKEN_BYTES} bytes; use shorter names"
        )));
    }
    let Some(out) = request.out else { return Ok(outln!("{token}")?) };
    let written = tickproof_disk::replace(&RealDisk, &out, (token + "\n").as_bytes(), Readers::Owner);
    written.map(drop).with_context(|| format!("cannot write {}", out.display()))
}

fn inspect(feed: PathBuf, token: PathBuf) -> Result<()> {
    let file = tickproof_client::load_feed(feed).map_err(bad_input)?;
    let unreadable = |error: io::Error| bad_input(anyhow!("cannot read the token's file: {error}"));
    let text = std::fs::read_to_string(token).map_err(unreadable)?;
    let token = text.trim_start_matches('\u{feff}').trim();
    let claims = Claims::read(token).map_err(bad_input)?;
    outln!("{}", harmless(&serde_json::to_string(&claims)?))?;
    ensure!(token.len() <= MAX_TOKEN_BYTES, "the token is longer than {MAX_TOKEN_BYTES} bytes");
    let access = file.closed.context("by this copy of its file the feed is open, and needs no token")?;
    claims.check(token, &file.feed, &access)?;
    Ok(claims.check_time(wall_clock())?)
}
